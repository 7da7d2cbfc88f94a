"""A path or a check reads the value that is meant, or says that it cannot."""
import pytest

from harness import CHECK_FAILED
from workshop import Workshop, world

GAME = world("Door door; std::unique_ptr<int[]> health = std::make_unique<int[]>(10);", """
    for (int i = 0; i < 10; ++i) health[i] = 100;
    door.timer = n < 70 ? 5 : -1;
    timer = 3;
    lift(n);""", """
    struct Entity { int timer = 1; };
    struct Door : Entity { int timer = 5; };
    static volatile int timer;
    void lift(int n);""", ["memory"])


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


@pytest.fixture(scope="module")
def file(shop):
    lift = shop.new_folder() / "lift.cpp"
    lift.write_text("static volatile int timer; void lift(int n) { timer = n; }")
    return shop.play(shop.build(GAME, options=[lift]), 100)


def value(shop, file, path):
    return shop.json("inspect", file, path, "--step", 80)["value"]


def test_a_classs_own_member_hides_its_bases(shop, file):
    assert value(shop, file, "door") == {"Entity::timer": 1, "timer": -1}
    check = shop.check("expect(w.door.timer >= 0)")
    assert shop.json("find", file, *check, code=CHECK_FAILED)["step"] == 70


def test_a_patch_that_hides_a_member_leaves_it_its_value(shop):
    game = world("Door door;", "if (n == 35) door.Entity::timer = 9;",
                 "struct Entity { int timer = 1; }; struct Door : Entity { int open = 0; };")
    report = shop.try_patch(game, "int open = 0;", "int open = 0, timer = 5;")
    assert report["verdict"] == "identical", report


def test_statics_of_one_name_go_by_their_files(shop, file):
    assert (value(shop, file, "game::timer"), value(shop, file, "lift::timer")) == (3, 80)
    refused = shop.tickrec("inspect", file, "timer", code=2)
    assert "game::timer" in refused.stderr and "lift::timer" in refused.stderr


def test_an_array_has_no_elements_that_only_its_block_has(shop, file):
    assert value(shop, file, "health") == [100] * 10 + ["... up to 2 more, all zeros"]
    check = shop.check("""if step.number == 0 then return end
                          for _, hp in each(w.health) do expect(hp > 0) end""")
    refused = shop.tickrec("find", file, *check, code=2)
    assert "10 to 12 elements" in refused.stdout + refused.stderr
