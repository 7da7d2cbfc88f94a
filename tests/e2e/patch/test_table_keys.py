"""A hash table's entries are paired by their keys, whatever those are made of."""
import pytest

from workshop import Workshop, world

KEYS = {
    "union": ("union Key { uint32_t all; uint16_t halves[2]; };"
              "bool operator==(Key a, Key b) { return a.all == b.all; }", "Key{i}", "key.all"),
    "variant": ("using Key = std::variant<int, std::string>;", "std::to_string(i)",
                "std::hash<Key>()(key)"),
    "optional": ("using Key = std::optional<uint32_t>;", "i", "*key"),
    "vector": ("using Key = std::vector<uint32_t>;", "Key(3, i)", "key[0]"),
    "set": ("using Key = std::set<uint32_t>;", "Key{i}", "*key.begin()"),
}


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


@pytest.mark.parametrize("case", KEYS)
def test_another_order_hides_no_later_difference(shop, case):
    declaration, key, hashed = KEYS[case]
    game = world("std::unordered_map<Key, int, Hash> table;",
                 "for (uint32_t i = 0; i < 40; ++i) {"
                 f"  if (n == 70 || n == 80) table[{key}] = i + (n == 80 && i == 5); }}",
                 declaration + "struct Hash { size_t operator()(const Key& key) const {"
                 f"return {hashed}; }} }};",
                 ["cstdint", "optional", "set", "string", "unordered_map", "variant", "vector"])
    report = shop.try_patch(game, "for (uint32_t", "if (n == 60) table.reserve(999); for (uint32_t",
                            "i == 5", "i == 99")
    difference = report["first_difference"]
    assert (difference["step"], len(difference["fields"])) == (80, 1), report


def test_keys_that_are_unions_of_pointers_are_not_paired_by_order(shop):
    game = world("int units[40] = {}; std::unordered_map<Key, int, Hash> table;",
                 "for (int i = 0; n == 70 && i < 40; ++i) table[Key{units + i}] = i;",
                 "union Key { int* unit; long* prop; };"
                 "bool operator==(Key a, Key b) { return a.unit == b.unit; }"
                 "struct Hash { size_t operator()(Key key) const { return (size_t)key.unit; } };",
                 ["unordered_map"])
    report = shop.try_patch(game, "for (int i", "if (n == 60) table.reserve(999); for (int i")
    assert report["verdict"] != "differs", report


def test_nor_are_optional_pointers_to_equal_values(shop):
    game = world("int units[40] = {}; std::unordered_map<std::optional<int*>, int> table;",
                 "for (int i = 0; n == 70 && i < 40; ++i) table[units + i] = i;",
                 headers=["optional", "unordered_map"])
    report = shop.try_patch(game, "for (int i", "if (n == 60) table.reserve(999); for (int i")
    assert report["verdict"] != "differs", report
