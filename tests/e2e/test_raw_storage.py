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
        if (held) held.mapped().damage++;""") in ("identical", "inconclusive")


@pytest.mark.xfail(strict=True, reason="nothing shows that a text or numbers are a struct's bytes")
@pytest.mark.parametrize("kept", ["std::string kept = std::string(64, 0);",
                                  "uint64_t kept[8] = {};"], ids=["string", "numbers"])
def test_a_struct_that_is_copied_into_another_type_is_no_difference(shop, kept):
    assert verdict_without_a_field(shop, kept, """
        Shot shot;
        std::memcpy(&shot, &kept[0], sizeof shot);
        shot.damage++;
        std::memcpy(&kept[0], &shot, sizeof shot);""") != "differs"
