"""`blame` names the line that changed a value."""
import pytest

from workshop import Workshop, edited, world

GAME = world("""
    int slots[4] = {}; volatile int four = 4; int stray = 100, old = 0, twice = 0, still = 7;
    struct { int pad[3000], x, more[3000]; } big = {}, other = {{}, 9};
    unsigned low : 3 = 0, high : 3 = 0;
    std::vector<int> grown{1}, pushed, popped{4}; std::vector<bool> bits{false, false};
    std::string name = "ann", title = "the keeper of the eastern gate"; char tag[8] = "abc";
    int one = 1, two = 2, *chosen = &one;
    Unit first{1}, second{2}, *target = &first, *bag = new Unit{3};
    std::unique_ptr<Unit> owned{new Unit{1}}; std::optional<int> maybe;
    std::map<int, int> scores{{5, 50}};
    int copied = 0, wiped = 8, last = 6; Tool* tool = new Tool;""", """
    if (n == 5) old = 1;  // old
    if (n == 60) twice = 1, asm_fence();
    if (n == 60) twice = 2;  // twice
    if (n == 61) ((int*)this)[four + 1] = 0;  // stray
    if (n == 62) memcpy(&big, &other, sizeof big / 4 * four);  // big.x
    if (n == 63) low = 2, asm_fence();  // low
    if (n == 63) high = 1;
    if (n == 64) grown.reserve(9);
    if (n == 64) grown[0] = 5, asm_fence();  // grown[0]
    if (n == 64) grown.reserve(99);
    if (n == 65) name = "bob";  // name
    if (n == 66) chosen = &two;  // chosen
    if (n == 67) second.hp = 20, asm_fence();
    if (n == 67) target = &second, asm_fence();  // target.hp
    if (n == 67) first.hp = 20;
    if (n == 68) title[0] = 'T', asm_fence();
    if (n == 68) title[26] = 'G';  // title
    if (n == 69) tag[0] = 'x', asm_fence();
    if (n == 69) tag[2] = 'z';  // tag
    if (n == 70) relay(&copied, &two, four);
    if (n == 71) tool->use(&wiped, four);
    if (n == 72) pushed.push_back(3);  // pushed[0]
    if (n == 73) popped.pop_back();  // popped[0]
    if (n == 74) bits[1] = true, asm_fence();  // bits[1]
    if (n == 74) bits[0] = true;
    if (n == 75) owned.reset(new Unit{2});  // owned.hp
    if (n == 76) maybe = 4;  // maybe
    if (n == 77) scores.emplace(1, 10);  // scores[0].second
    if (n == 78) {
      bag->hp = 4, asm_fence();  // bag.hp
      Unit* moved = new Unit(*bag);
      delete bag;
      asm_fence(), bag = moved;
    }
    asm_fence();
    if (n == 79) memset(&last, 0, four);  // last
    """, """
    #define APART __attribute__((noinline))
    struct Unit { int hp; };
    static void asm_fence() { asm volatile("" ::: "memory"); }
    APART void copy(void* to, void* from, size_t size) { memcpy(to, from, size); }  // copied
    APART void relay(int* to, int* from, size_t size) { copy(to, from, size); }
    struct Tool {
      APART virtual void use(void* on, size_t size) { memset(on, 0, size); }  // wiped
    };""", ["cstring", "map", "memory", "optional", "string", "vector"])
WRITES = [
    ("old", 5, "0", "1"), ("twice", 60, "1", "2"), ("stray", 61, "100", "0"),
    ("big.x", 62, "0", "9"), ("low", 63, "0", "2"), ("grown[0]", 64, "1", "5"),
    ("name", 65, '"ann"', '"bob"'), ("chosen", 66, "&one", "&two"), ("target.hp", 67, "1", "20"),
    ("title", 68, '"The keeper of the eastern gate"', '"The keeper of the eastern Gate"'),
    ("tag", 69, '"xbc"', '"xbz"'), ("copied", 70, "0", "2"), ("wiped", 71, "8", "0"),
    ("pushed[0]", 72, "(absent)", "3"), ("popped[0]", 73, "4", "(absent)"),
    ("bits[1]", 74, "false", "true"), ("owned.hp", 75, "1", "2"), ("maybe", 76, "null", "4"),
    ("scores[0].second", 77, "50", "10"), ("bag.hp", 78, "3", "4"), ("last", 79, "6", "0")]
SCRIPT = """hero = { hp = 9, alive = true, bag = { 1 }, gold = 1, curse = 1 }
    foe, spare, pet = { hp = 1 }, { hp = 2 }, setmetatable({}, { __index = { hp = 5 } })
    function on_step(n)
      if n == 60 then hero.hp = 1.5 end  -- lua.hero.hp
      if n == 61 then hero.alive = false end  -- lua.hero.alive
      if n == 62 then hero.bag[1] = "axe" end  -- lua.hero.bag[1]
      if n == 63 then rawset(hero, "xp", 3) end  -- lua.hero.xp
      if n == 64 then hero.gold = 2 end  -- lua.hero.gold
      if n == 64 then hero.rank = 1 end  -- lua.hero.rank
      if n == 64 then for i = 1, 20 do hero["key" .. i] = i end end
      if n == 65 then spare.hp = 3 end
      if n == 65 then foe = spare end  -- lua.foe.hp
      if n == 66 then hero.curse = nil end  -- lua.hero.curse
      if n == 67 then getmetatable(pet).__index.hp = 6 end  -- lua.pet.hp
    end"""
SCRIPT_WRITES = [
    ("lua.hero.hp", 60, "9", "1.5"), ("lua.hero.alive", 61, "true", "false"),
    ("lua.hero.bag[1]", 62, "1", '"axe"'), ("lua.hero.xp", 63, "(absent)", "3"),
    ("lua.hero.gold", 64, "1", "2"), ("lua.hero.rank", 64, "(absent)", "1"),
    ("lua.foe.hp", 65, "1", "3"), ("lua.hero.curse", 66, "1", "(absent)"),
    ("lua.pet.hp", 67, "5", "6")]


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


@pytest.fixture(scope="module")
def file(shop):
    return shop.play(shop.build(GAME), 100, lead=60)


@pytest.fixture(params=["0", "1"], ids=["as the machine is", "without debug registers"])
def any_machine(shop, request, monkeypatch):
    monkeypatch.setitem(shop.env, "TICKREC_NO_DEBUG_REGISTERS", request.param)


def check(shop, file, text, path, *change, flags=()):
    write, = shop.json("blame", file, path, *flags)["writes"]
    assert (write["step"], write["old"], write["new"]) == change, (path, write)
    assert write["at"], (path, write)
    assert text.splitlines()[write["at"]["line"] - 1].endswith(" " + path), write


@pytest.mark.parametrize("compiler, level", [("g++", "-O0"), ("g++", "-O2"), ("clang++-19", "-O2")])
def test_each_kind_of_write_has_its_line(shop, any_machine, compiler, level):
    file = shop.play(shop.build(GAME, compiler=compiler, options=[level]), 100, lead=60)
    for write in WRITES:
        check(shop, file, GAME, *write)


def test_a_scripts_write_has_its_lua_line(shop, any_machine):
    file = shop.play(shop.build_scripts(SCRIPT)[0], 100, lead=60)
    for write in SCRIPT_WRITES:
        check(shop, file, SCRIPT, *write)


def test_all_none_and_wrong_paths(shop, file):
    assert [w["new"] for w in shop.json("blame", file, "twice", "--all")["writes"]] == ["1", "2"]
    assert "It is 7 in all of steps 0 to 100" in shop.tickrec("blame", file, "still").stdout
    assert "several values" in shop.tickrec("blame", file, "big", code=2).stderr
    assert "nope" in shop.tickrec("blame", file, "nope", code=2).stderr


def test_no_change_is_lost_or_doubled_where_parts_meet(shop):
    source = world("int each = 0, late = 0; volatile int work = 0;", """
        each = n;  // each
        for (work = 0; n > 3700 && work < 1'000'000;) work = work + 1;
        if (n == 3990) late = 1;  // late
        """)
    file = shop.play(shop.build(source), 4000, lead=4000)
    joint = min([*shop.json("rerun", file)["split_steps"], 3600])  # One core splits nothing.
    found = shop.json("blame", file, "each", "--to", joint + 200)
    assert (found["changed_steps"], found["value"]) == (joint + 200, str(joint + 200))
    check(shop, file, source, "late", 3990, "0", "1")
    for step in joint, joint + 1:
        check(shop, file, source, "each", step, str(step - 1), str(step), flags=["--step", step])


def test_a_step_that_is_too_slow_to_watch_is_given_up(shop, monkeypatch):
    """Each of its five million writes to the guarded page stops the game several times."""
    source = world("alignas(8) volatile int busy = 0; int quiet = 0;",
                   "if (n == 5) { while (busy < 5'000'000) busy = busy + 1; quiet = 1; }")
    file = shop.play(shop.build(source), 10)
    monkeypatch.setitem(shop.env, "TICKREC_NO_DEBUG_REGISTERS", "1")
    done = shop.tickrec("blame", file, "quiet", "--step-timeout", "1s", code=3)
    assert "watching step 5 took too long" in done.stderr


def test_a_variants_new_alternative_is_seen(shop):
    source = world("std::variant<int, float> mood = 1;", "if (n == 5) mood = 2.5f;  // mood\n",
                   headers=["variant"])
    check(shop, shop.play(shop.build(source, options=["-O0"]), 10), source, "mood", 5, "1", "2.5")


def test_a_patch_is_looked_at(shop, file):
    text = "\n\n" + edited(GAME, "twice = 2", "twice = 3")
    flags = ["--build", shop.build(text)]
    check(shop, file, text, "twice", 60, "1", "3", flags=flags)
    seen = shop.json("inspect", file, "twice", *flags)
    assert (seen["value"], seen["verified"]) == (3, False)
    changes = shop.json("history", file, "twice", *flags)["changes"]
    assert [change["value"] for change in changes] == [0, 3]


def test_the_step_that_crashed_is_searched(shop):
    game = world("int hp = 1; int* volatile aim = &hp;", "if (n == 70) aim = nullptr; ++*aim;")
    file = shop.play(shop.build(game), 100, crashes=True)
    for flags in ([], ["--step", 70]):
        write, = shop.json("blame", file, "aim", *flags)["writes"]
        assert (write["step"], write["old"], write["new"]) == (70, "&hp", "null")
    assert "Step 70 never finished" in shop.tickrec("history", file, "aim").stdout
    fix = shop.build(game.replace("++*aim", "if (aim) ++*aim"))
    assert shop.json("blame", file, "aim", "--build", fix)["writes"][0]["step"] == 70


def test_all_writes_include_those_before_the_window(shop):
    file = shop.play(shop.build(world("int hp = 0;", "if (n % 80 == 5) ++hp;")), 100, lead=50)
    assert [one["step"] for one in shop.json("blame", file, "hp", "--all")["writes"]] == [5, 85]


def test_a_write_that_the_crashed_step_undid_does_not_count(shop):
    game = world("volatile int hp = 1;", """
        if (n == 40) hp = 0;
        if (n == 70) hp = 5, hp = 0, __builtin_trap();""")
    file = shop.play(shop.build(game), 100, crashes=True)
    assert shop.json("blame", file, "hp")["writes"][0]["step"] == 40
