"""`blame` names the line that changed a value."""
import pytest

from workshop import Workshop, edited, world

GAME = world("""
    int slots[4] = {}; volatile int four = 4; int stray = 100, old = 0, twice = 0, still = 7;
    struct { int pad[3000], x, more[3000]; } big = {}, other = {{}, 9};
    unsigned low : 3 = 0, high : 3 = 0;
    std::vector<int> grown{1}; std::string name = "ann";
    int one = 1, two = 2, *chosen = &one;""", """
    if (n == 5) old = 1;  // old
    if (n == 60) twice = 1, asm_fence();
    if (n == 60) twice = 2;  // twice
    if (n == 61) ((int*)this)[four + 1] = 0;  // stray
    if (n == 62) memcpy(&big, &other, sizeof big / 4 * four);  // big.x
    if (n == 63) low = 2, asm_fence();  // low
    if (n == 63) high = 1;
    if (n == 64) grown[0] = 5, asm_fence();  // grown[0]
    if (n == 64) grown.reserve(99);
    if (n == 65) name = "bob";  // name
    if (n == 66) chosen = &two;  // chosen
    """, 'void asm_fence() { asm volatile("" ::: "memory"); }', ["cstring", "vector"])
SCRIPT = """hero = { hp = 9, alive = true, bag = { 1 } }
    function on_step(n)
      if n == 60 then hero.hp = 1.5 end  -- lua.hero.hp
      if n == 61 then hero.alive = false end  -- lua.hero.alive
      if n == 62 then hero.bag[1] = "axe" end  -- lua.hero.bag[1]
      if n == 63 then rawset(hero, "xp", 3) end  -- lua.hero.xp
    end"""


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


@pytest.fixture(scope="module")
def file(shop):
    return shop.play(shop.build(GAME), 100, lead=60)


def check(shop, file, text, path, *change, flags=()):
    write, = shop.json("blame", file, path, *flags)["writes"]
    assert (write["step"], write["old"], write["new"]) == change
    assert text.splitlines()[write["at"]["line"] - 1].endswith(" " + path), write


@pytest.mark.parametrize("case", [
    ("old", 5, "0", "1"), ("twice", 60, "1", "2"), ("stray", 61, "100", "0"),
    ("big.x", 62, "0", "9"), ("low", 63, "0", "2"), ("grown[0]", 64, "1", "5"),
    ("name", 65, '"ann"', '"bob"'), ("chosen", 66, "&one", "&two")])
def test_each_kind_of_write_has_its_line(shop, file, case):
    check(shop, file, GAME, *case)


def test_a_scripts_write_has_its_lua_line(shop):
    file = shop.play(shop.build_scripts(SCRIPT)[0], 100, lead=60)
    check(shop, file, SCRIPT, "lua.hero.hp", 60, "9", "1.5")
    check(shop, file, SCRIPT, "lua.hero.alive", 61, "true", "false")
    check(shop, file, SCRIPT, "lua.hero.bag[1]", 62, "1", '"axe"')
    check(shop, file, SCRIPT, "lua.hero.xp", 63, "(absent)", "3")


def test_all_none_unseen_and_wrong_paths(shop, file):
    assert [w["new"] for w in shop.json("blame", file, "twice", "--all")["writes"]] == ["1", "2"]
    assert "It is 7 in all of steps 0 to 100" in shop.tickrec("blame", file, "still").stdout
    assert shop.json("blame", file, "chosen[0]")["writes"][0]["at"] is None
    assert "several values" in shop.tickrec("blame", file, "big", code=2).stderr
    assert "nope" in shop.tickrec("blame", file, "nope", code=2).stderr


def test_a_patch_is_looked_at(shop, file):
    text = "\n\n" + edited(GAME, "twice = 2", "twice = 3")
    flags = ["--build", shop.build(text)]
    check(shop, file, text, "twice", 60, "1", "3", flags=flags)
    seen = shop.json("inspect", file, "twice", *flags)
    assert (seen["value"], seen["verified"]) == (3, False)
    changes = shop.json("history", file, "twice", *flags)["changes"]
    assert [change["value"] for change in changes] == [0, 3]
