"""A patch is not given a recorded world that its own past would have made in another way."""
import pytest

from workshop import LUA_HOST, Workshop, edited, world

DELEGATE = """struct Delegate {
  alignas(8) char storage[32] = {};
  void (*call)(void*) = nullptr;
  template <class F> void hold(F f) { new (storage) F(f); call = [](void* p) { (*(F*)p)(); }; }
};"""
MODULE = """typedef struct { int timer; /*%s*/ int count; } State;
extern "C" void* %s() { State* s = new State{}; s->timer = 1, s->count = 5; return s; }
extern "C" int %s_count(void* s) { return ((State*)s)->count; }"""


@pytest.fixture
def shop(tmp_path):
    return Workshop(tmp_path)


def test_a_first_rand_has_its_past(shop):
    report = shop.try_patch(world("int hp = 0;", "++hp;"), "++hp;",
                            "++hp; if (rand() < 0) hp = 0;",
                            "#include", "#include <cstdlib>\n#include")
    assert report["method"] != "graft" and "rand" in str(report["obstacles"])


@pytest.mark.parametrize("compiler", ["g++", "clang++-19"])
def test_a_delegates_captures_may_change_places(shop, compiler):
    game = world("Delegate due; int hp = 900, armour = 900;", """
        int harm = n, wear = n / 10;
        if (n == 40) due.hold([=, this] { hp -= harm; armour -= wear; });
        if (n == 80) due.call(due.storage);""", DELEGATE, ["new"])
    report = shop.try_patch(game, "hp -= harm; armour -= wear;", "armour -= wear; hp -= harm;",
                            compiler=compiler)
    assert report["verdict"] in ("equivalent", "inconclusive"), report


@pytest.mark.parametrize("ordering", ["bool (*)(int, int)", "std::function<bool(int, int)>"])
def test_a_set_is_not_searched_in_another_order(shop, ordering):
    game = world(f"std::set<int, {ordering}> ids{{by}}; int found = 0;",
                 "if (n < 30) ids.insert(n * 7 % 31); found += ids.count(n % 31);",
                 "static bool by(int a, int b) { return a < b; }", ["set", "functional"])
    report = shop.try_patch(game, "a < b", "a > b")
    assert report["method"] != "graft" and "orders" in str(report["obstacles"])


def test_one_of_two_namesakes_may_grow(shop):
    game = world("void *one = 0, *other = 0; int hp = 0;", """
        if (n == 10) one = door(), other = lift();
        if (one) hp += door_count(one) + lift_count(other);""",
                 'extern "C" { void *door(), *lift(); int door_count(void*), lift_count(void*); }')

    def build(field):
        folder = shop.new_folder()
        for name in "door", "lift":
            text = "namespace {" + (MODULE % (name, name, name)).replace("State;", "State; }", 1)
            (folder / f"{name}.cpp").write_text(text.replace("/*door*/", field))
        return shop.build(game, options=[folder / "door.cpp", folder / "lift.cpp"])

    file = shop.play(build(""), 100, lead=50)
    report = shop.json("rerun", file, "--build", build("int spare;"), code=None)
    assert report["verdict"] in ("equivalent", "inconclusive")


def test_a_kept_script_is_not_swapped(shop):
    host = edited(LUA_HOST, 'run(tickrec::asset("rules.lua"));', "",
                  'lua_getglobal(lua, "on_step");', """
                  if (n == 10) kept = tickrec::asset("rules.lua");
                  if (n == 80) run(kept);
                  lua_getglobal(lua, "type");""",
                  "lua_State* lua =", "std::string kept; lua_State* lua =")
    game, patch = (shop.build(host, f"local function pay() return {gold} end gold = pay()")
                   for gold in (5, 9))
    report = shop.json("rerun", shop.play(game, 100, lead=50), "--build", patch, code=None)
    assert report["verdict"] == "differs" and "old text" in str(report["obstacles"])


def test_an_array_that_an_enum_may_index_is_not_rebased_as_it_is(shop):
    game = world("int ammo[kWeapons]{}, left = 0, wind = 0;",
                 "if (n == 9) ammo[kRifle] = 50, ammo[kBow] = 8; if (n == 80) left = ammo[held];"
                 "wind += 1;", "enum Weapon { kRifle, kBow, kWeapons } held = kRifle;")
    old, new = shop.build_all(game, edited(game, "kRifle, kBow", "kBow, kRifle", "+= 1", "+= 2"))
    moved = shop.folder / "moved.tickrec"
    done = shop.tickrec("rebase", shop.play(old, 100, lead=50), "--build", new, "-o", moved,
                        *shop.check("expect(step.number < 90)"), code=None)
    if moved.exists():
        assert shop.json("inspect", moved, "left")["value"] == 50
    else:
        assert "by which ammo may be indexed" in done.stdout


@pytest.mark.parametrize("text", [
    "\ufeffMeter::hp=life\n", "Meter::hp\t= life\n", "# Oldest first\rMeter::hp=life\r",
    "Meter<unsigned long>::hp=life"], ids=["mark", "tab", "cr", "template"])
def test_a_file_of_renames_means_the_same_however_it_was_saved(shop, text):
    meter = ("template <class T> struct Meter { T hp = 900, mp = 0; }; Meter<unsigned long> m;"
             if "<" in text else "struct Meter { int hp = 900, mp = 0; } m;")
    game = world("int wind = 0;", "--m.hp, wind += 1;", meter)
    old, new = shop.build_all(game, edited(game, "hp = 900, mp = 0", "mp = 0, a = 0, life = 900",
                                           "m.hp", "m.life", "+= 1", "+= 2"))
    renames, moved = shop.folder / "renames.txt", shop.folder / "moved.tickrec"
    renames.write_bytes(f"{text}\nWorld::wnid=gust\nWorld::air=wind".encode())
    said = shop.tickrec("rebase", shop.play(old, 100, lead=50), "--build", new, "-o", moved,
                        "--renames", renames, *shop.check("expect(step.number < 90)")).stdout
    assert shop.json("inspect", moved, "m.life", "--step", 100)["value"] == 800
    assert "wnid=gust is not used" in said and said.count("is not used") == 1
