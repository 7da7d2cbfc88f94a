"""Whether two pointers lead to one object is state, whatever the patch does to its type."""
import pytest

from workshop import Workshop, world


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


KITS = {
    "shared": ("std::shared_ptr<Kit> first = std::make_shared<Kit>(), second;",
               "std::make_shared<Kit>(*first)", "first"),
    "plain": ("Kit* first = new Kit; Kit* second = nullptr;", "new Kit(*first)", "first"),
    "member": ("int level = 1; Kit kits[2]; Kit* second = nullptr;", "new Kit(kits[1])",
               "&kits[1]"),
}


def try_kit(shop, case, shares, *edits, fields="int ammo = 30;"):
    members, copy, same = KITS[case]
    game = world(members, f"if (n == 80) second = {copy};",
                 f"struct Kit {{ {fields} int grenades = 2; }};", ["memory"])
    report = shop.try_patch(game, copy, same if shares else copy, *edits)
    return report["verdict"], (report["first_difference"] or {}).get("step")


@pytest.mark.parametrize("shares", [True, False], ids=["shares", "copies"])
@pytest.mark.parametrize("fields", ["long ammo", "long added = 0; int ammo"], ids=["wide", "added"])
@pytest.mark.parametrize("case", KITS)
def test_new_sharing_of_a_changed_struct_differs(shop, case, fields, shares):
    assert try_kit(shop, case, shares, "int ammo", fields) == (
        ("differs", 80) if shares else ("identical", None))


@pytest.mark.parametrize("case", KITS)
def test_new_sharing_of_a_struct_that_starts_with_a_text_differs(shop, case):
    assert try_kit(shop, case, True, fields='char name[8] = "kit";') == ("differs", 80)
