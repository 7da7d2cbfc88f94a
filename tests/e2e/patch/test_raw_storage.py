"""A patch that only reshapes a struct is no difference, though raw memory holds one."""
import pytest

from workshop import Workshop, world


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


SHOT = "struct Shot { int unused = 0; int damage = 1; short age = 2; double speed = 0.5; };"


def verdict_without_a_field(shop, members, step):
    game = world(members, step, SHOT, ["cstring", "map", "string"])
    return shop.try_patch(game, "int unused = 0;", "")["verdict"]


def test_a_shrunken_value_in_a_node_handle_is_no_difference(shop):
    assert verdict_without_a_field(
        shop, "std::map<int, Shot> shots; std::map<int, Shot>::node_type held;", """
        if (n == 5) shots[1], held = shots.extract(1);
        if (held) held.mapped().damage++;""") in ("equivalent", "inconclusive")


@pytest.mark.parametrize("kept, verdict", [
    ("std::string kept = std::string(64, 0);", "inconclusive"),
    ("uint64_t kept[8] = {};", "differs")
], ids=["string", "numbers"])
def test_a_struct_that_is_copied_differs_only_as_numbers(shop, kept, verdict):
    assert verdict_without_a_field(shop, kept, """
        Shot shot;
        std::memcpy(&shot, &kept[0], sizeof shot);
        shot.damage++;
        std::memcpy(&kept[0], &shot, sizeof shot);""") == verdict


@pytest.mark.parametrize("steps", [100, 36_100])
def test_nor_is_what_the_patch_misreads_in_a_string_that_it_takes_over(shop, steps):
    game = world("std::string saved; int damage = 0;", f"""
        static Shot shot;
        if (n == 40 || n == 41) saved.append((char*)&shot, sizeof shot);
        if (n == {steps - 20}) damage = ((Shot*)saved.data())->damage;""", SHOT, ["string"])
    report = shop.try_patch(game, "int unused = 0;", "", steps=steps)
    assert report["verdict"] == "inconclusive" and "the patch reshapes" in report["reason"], report


@pytest.mark.parametrize("at", [0, 4, 10, 40])
def test_other_bytes_in_a_string_differ_though_a_struct_changes(shop, at):
    game = world("std::string flags = std::string(64, 0); Shot shot;",
                 f"if (n == 80) flags[{at}] = 1;", SHOT, ["string"])
    report = shop.try_patch(game, "int unused = 0;", "", "] = 1", "] = 0")
    assert (report["verdict"], report["first_difference"]["step"]) == ("differs", 80), report


def test_so_they_do_if_the_struct_has_a_view(shop):
    game = world("std::string packet = std::string(64, 1); Kind kind;",
                 "if (n == 80) packet[3] = 2;",
                 "struct Kind { std::string_view name; int unused = 0; int hp = 1; };", ["string"])
    report = shop.try_patch(game, "int unused = 0;", "", "] = 2", "] = 3")
    assert report["verdict"] == "differs" and report["first_difference"]["step"] == 80, report
