"""A class and its base have members of one name, and a pointer to the base leads to the object."""
import pytest

from harness import CHECK_FAILED, COULD_NOT_RUN
from workshop import Workshop, world

GAME = world("""
    Unit* plain = new Boss;
    std::unique_ptr<Unit> owned = std::make_unique<Boss>();
    std::shared_ptr<Unit> shared = std::make_shared<Boss>();
    Unit& reference = *new Boss;
    Unit* ghost = new Ghost;
    Unit* second = new Tank;
    Unit* grunt = new Unit;
    Crate* crate = new Crate;
    Boss* boss = new Boss;
    Box* box = crate;""", """
    if (n != 70) return;
    plain->hp = owned->hp = shared->hp = reference.hp = ghost->hp = second->hp = grunt->hp = 0;
    box->hp = 0, boss->Unit::hp = 0;""", """
    struct Unit { virtual ~Unit() {} int hp = 5, id = 1, team = 2; };
    struct Boss : Unit { int hp = 9, team = 2, rage = 3; };
    struct Ghost : virtual Unit { int hp = 9; };
    struct Armour { virtual ~Armour() {} int hp = 9; };
    struct Tank : Armour, Unit {};
    struct Box { int hp = 5; };
    struct Crate : Box { int hp = 9; char rest[64] = {}; };""", ["memory"])
TO_A_BASE = ["plain", "owned", "shared", "reference", "ghost"]


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


@pytest.fixture(scope="module")
def file(shop):
    return shop.play(shop.build(GAME), 100)


@pytest.fixture(scope="module")
def find(shop, file):
    return lambda body, code: shop.json("find", file, *shop.check(body), code=code)


@pytest.mark.parametrize("pointer", TO_A_BASE)
def test_a_name_that_means_two_members_is_an_error(find, pointer):
    assert '["Unit::hp"]' in find(f"expect(w.{pointer}.hp > 0)", COULD_NOT_RUN)["error"]


@pytest.mark.parametrize("pointer", [*TO_A_BASE, "second", "grunt", "boss"])
def test_the_bases_member_is_read_by_its_class(find, pointer):
    assert find(f'expect(w.{pointer}["Unit::hp"] ~= 0)', CHECK_FAILED)["step"] == 70


def test_a_name_that_two_bases_have_means_that_of_the_pointers(shop, file, find):
    assert find("expect(w.second.hp ~= 0)", CHECK_FAILED)["step"] == 70
    assert shop.tickrec("inspect", file, "second.hp").stdout.split()[-1] == "0"


def test_a_base_with_no_virtual_function_is_not_misread_either(shop, file):
    done = shop.tickrec("find", file, *shop.check("expect(w.box.hp > 0)"), code=None)
    assert done.returncode == CHECK_FAILED or '["Box::hp"]' in done.stderr


def test_what_has_one_meaning_is_read(find):
    find("""expect(w.boss.hp == 9 and w.crate.hp == 9 and w.plain["Boss::hp"] == 9)
        expect(w.plain.id == 1 and w.owned.rage == 3 and w.shared.team == 2 and w.ghost.id == 1)
        expect(w.grunt["Boss::hp"] == nil and w.grunt.rage == nil)""", 0)
    assert "no field" in find('expect(w.plain["Bos::hp"] ~= 0)', COULD_NOT_RUN)["error"]
