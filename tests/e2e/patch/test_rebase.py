"""A mark moves to a later build only if that build shows the same moment."""
import pytest

from harness import CHECK_FAILED, COULD_NOT_RUN, DIFFERS, INCONCLUSIVE, REFUSED
from workshop import INPUT, JOIN, LUA_HOST, Workshop, edited, mark_in, world

KEEP = world("""
    std::vector<Enemy> enemies;
    std::map<uint32_t, Hero> heroes;
    std::unique_ptr<Weather> weather = std::make_unique<Rain>();
    int gold = 0;""", """
    if (n % 50 == 0) enemies.push_back(Enemy()), enemies.back().id = ++g_spawned;
    if (enemies.size() > 6) enemies.erase(enemies.begin());
    for (Enemy& enemy : enemies) enemy.x += weather->speed(), enemy.goal = Goal::Chase;
    for (const auto& action : actions) {
      Hero& hero = heroes[action.client];
      if (action.kind != 0 || enemies.empty()) continue;
      enemies.back().hits -= kDamage, hero.mana -= 4, gold += g_bounty;
      tickrec::send_message(action.client, hero.name + std::to_string(enemies.back().hits));
    }
    for (auto& [id, hero] : heroes) if (n % 100 == 0) hero.mana = 10;""", """
    constexpr int kDamage = 5;
    int g_bounty = 3, g_spawned = 0;
    enum class Goal { Idle, Chase };
    struct Enemy { int id; float x = 0; int hits = 90; Goal goal = Goal::Idle; };
    struct Hero { std::string name = "a hero with a long name"; int mana = 10; };
    struct Weather { virtual ~Weather() = default; virtual float speed() = 0; };
    struct Rain : Weather { int drops = 0; float speed() override { return ++drops % 2; } };
    """, ["map", "memory", "string", "vector"])
COMMITS = [
    ("kDamage = 5", "kDamage = 6"), ("g_bounty = 3", "g_bounty = 4"), ("hits = 90", "hits = 120"),
    ("int id;", "int id; short armour = 2;"), ("-= kDamage", "-= kDamage - enemies[0].armour"),
    ("gold", "coins"), ("drops % 2", "drops % 3"), ("> 6)", "> 8)"),
    ("int mana = 10;", "int mana = 10; std::vector<int> runes;"), ("hits", "health"),
    ("Idle, Chase }", "Idle, Flee, Chase }"), ("n % 50", "n % 40"), ("mana", "energy"),
    ("int energy", "int level = 1; int energy"), ("float x = 0;", "float y = 1, x = 0;"),
    ("int drops = 0;", "double wind = 0.5; int drops = 0;"),
    ("int coins = 0;", "std::map<int, int> kills; int coins = 0;"),
    ("coins += g_bounty", "coins += g_bounty, ++kills[hero.level]"),
    ("g_spawned = 0;", "g_spawned = 0, g_waves = 0;"), ("Chase", "Hunt")]
LATER = edited(KEEP, *(text for commit in COMMITS for text in commit))
FIX = ("|| enemies.empty()", "|| enemies.empty() || hero.energy < 4")
RENAMED = ["--renamed=Hero::mana=energy", "--renamed", "Goal::Chase=Hunt",
           "--renamed", "World::gold = World::coins"]
NO_DEBT = "for _, hero in each(w.heroes) do expect(hero.second.energy >= 0) end"
HALF_AN_HOUR = 54000


def casts(last):
    """Only the last three come too close together."""
    steps = [*range(310, last - 300, 500), last - 250, last - 60, last - 50, last - 40]
    return [(1, JOIN, 7, "ana"), *((step, INPUT, 7, "x") for step in steps)]


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


@pytest.fixture(scope="module")
def builds(shop):
    return dict(zip(["first", "later", "fixed"], shop.build_all(KEEP, LATER, edited(LATER, *FIX))))


def without_its_start(shop, file):
    window = shop.new_folder() / "window.tickrec"
    shop.tickrec("export", file, "--window-only", "-o", window)
    shop.tickrec("rerun", window, "--from", 0, code=REFUSED)
    return window


@pytest.fixture(scope="module")
def old_mark(shop, builds):
    return without_its_start(shop, shop.play(builds["first"], HALF_AN_HOUR, casts(HALF_AN_HOUR)))


def rebase(shop, mark, build, *flags, code=0):
    file = shop.new_folder() / "rebased.tickrec"
    report = shop.json("rebase", mark, "--build", build, "-o", file, *flags, code=code)
    assert file.exists() == (code == 0)
    return report


def test_a_mark_of_half_an_hour_is_carried_over_twenty_commits(shop, builds, old_mark):
    check = shop.check(NO_DEBT)
    report = rebase(shop, old_mark, builds["later"], *check, *RENAMED)
    assert len(COMMITS) == 20 and report["evidence"] == "same_failure"
    assert "Enemy::armour is new" in report["carried_over"]
    assert "Enemy::health has the value of hits, whose place it takes" in report["carried_over"]
    file, bug = report["file"], HALF_AN_HOUR - 40

    def value(mark, path):
        return shop.json("inspect", mark, path, "--step", report["first_step"])["value"]
    assert value(file, "coins") == value(old_mark, "gold") > 0
    assert value(file, "enemies[2].x") == value(old_mark, "enemies[2].x") > 0
    assert [value(file, path) for path in ("enemies[2].armour", "enemies[2].goal", "weather.wind",
                                           "heroes[0].second.level")] == [2, "Hunt", 0.5, 1]
    assert shop.json("rerun", file)["verdict"] == "identical"
    assert shop.json("find", file, *check, code=CHECK_FAILED)["step"] == bug
    tried = shop.json("rerun", file, "--build", builds["fixed"], code=DIFFERS)
    assert (tried["method"], tried["first_difference"]["step"]) == ("graft", bug)
    assert shop.prove(file, builds["fixed"], *check)["verdict"] == "proved"


def test_a_build_without_the_bug_is_refused(shop, builds, old_mark):
    report = rebase(shop, old_mark, builds["fixed"], *shop.check(NO_DEBT), *RENAMED,
                    code=INCONCLUSIVE)
    assert "the build passes the check" in report["reason"]


@pytest.mark.parametrize("body, words", [
    (None, "give a --check"), ("expect(true)", "The original passes"),
    ("expect(false)", "from the first step on"),
    ("for _, m in each(step.messages) do expect(not m.data:find('85')) end", "but the original")])
def test_a_build_that_plays_otherwise_needs_a_check_that_fails_alike(shop, builds, old_mark, body,
                                                                     words):
    report = rebase(shop, old_mark, builds["later"], *(shop.check(body) if body else []), *RENAMED,
                    code=INCONCLUSIVE)
    assert words in report["reason"] + report["advice"]


def test_a_build_that_plays_alike_needs_none_and_can_be_rebased_again(shop, old_mark):
    second = edited(KEEP, *COMMITS[3], *COMMITS[8])
    mark = old_mark
    for build in shop.build_all(second, edited(second, *COMMITS[15])):
        report = rebase(shop, mark, build)
        assert (report["evidence"], report["converted"]) == ("same_play", True)
        mark = report["file"]


@pytest.mark.parametrize("rename, words", [
    ("Hero::mana", "is not like"), ("Hero::manna=energy", "recorded build has no Hero::manna"),
    ("Hero::mana=enrgy", "new build has no Hero::enrgy")])
def test_a_wrong_name_is_an_error(shop, builds, old_mark, rename, words):
    assert words in rebase(shop, old_mark, builds["later"], "--renamed", rename,
                           code=COULD_NOT_RUN)["error"]


def test_each_value_that_a_new_room_would_not_have_is_named(shop):
    source = world("int bosses = 5; const int rate = 3;", "")
    first, later = shop.build_all(source, edited(source, "bosses = 5", "strikes = 1", "= 3", "= 8"))
    report = rebase(shop, shop.play(first, 900), later, "--renamed", "World::bosses=")
    assert shop.json("inspect", report["file"], "strikes")["value"] == 1
    assert ("rate keeps its recorded value, though a new room starts it at 8 in place of 3"
            in report["carried_over"])


def test_a_map_keeps_the_keys_whose_numbers_a_new_enumerator_leaves_alone(shop):
    source = world("std::map<Spell, int> costs{{kHeal, 2}, {kBlink, 3}};", "++costs[kBlink];",
                   "enum Spell { kHeal, kBlink, kCount };", ["map"])
    first, later = shop.build_all(source, edited(source, "kCount", "kMidas, kCount"))
    assert rebase(shop, shop.play(first, 900), later)["converted"]


def test_a_recording_is_not_overwritten(shop, builds, old_mark):
    shop.tickrec("rebase", old_mark, "--build", builds["first"], "-o", old_mark, code=REFUSED)


def test_a_world_that_cannot_be_converted_is_made_from_step_0_if_that_is_kept(shop):
    source = world("int sum = 0;", "tickrec::send_message(1, std::to_string(int(++sum)));",
                   headers=["string"])
    first, later = shop.build_all(source, edited(source, "int sum", "double sum"))
    file, check = shop.play(first, 3000), shop.check("expect(w.sum < 2900)")
    assert not rebase(shop, file, later, *check)["converted"]
    late = without_its_start(shop, shop.play(first, HALF_AN_HOUR))
    assert "from integer of 4 bytes" in rebase(shop, late, later, code=INCONCLUSIVE)["reason"]


def test_a_crash_needs_no_check(shop):
    source = world("int sum = 0, *volatile none = nullptr;", "sum += 2; if (n == 900) *none = 1;")
    tuned = edited(source, "+= 2", "+= 3", "int sum", "long more = 1; int sum")
    first, later, fixed = shop.build_all(source, tuned, edited(tuned, "900)", "900 && none)"))
    report = rebase(shop, shop.play(first, 1000, crashes=True), later)
    assert report["evidence"] == "same_stop"
    assert shop.prove(report["file"], fixed)["verdict"] == "proved"


@pytest.mark.parametrize("edit, note", [(("hp - 5", "hp - 6"), "has its new body"),
                                        (("heal = 1", "heal = 2"), "has reloaded rules.lua")])
def test_a_script_comes_along_and_can_then_be_patched(shop, edit, note):
    script = """state, RULES = state or { hp = 100, debt = 0 }, { heal = 1 }
        function on_step(n)
          state.hp = state.hp - 5 + RULES.heal
          if n == 800 then state.debt = 1 end
        end"""
    host = edited(LUA_HOST, "lua_State* lua =", "int level = 1; lua_State* lua =")
    tuned = edited(script, *edit)
    report = rebase(shop, shop.play(shop.build(LUA_HOST, script), 900), shop.build(host, tuned),
                    *shop.check("expect(w.lua.state.debt == 0)"))
    assert report["converted"] and note in " ".join(report["carried_over"])
    fixed = shop.build(host, edited(tuned, "debt = 1", "debt = 0"))
    tried = shop.json("rerun", report["file"], "--build", fixed, code=DIFFERS)
    assert (tried["method"], tried["first_difference"]["step"]) == ("script_swap", 800)


def test_a_scripts_tuned_numbers_come_along_without_a_hook(shop):
    script = """local state, MOBS = { hp = 100, debt = 0 }, { { bite = 2 }, { bite = 5 } }
        function on_step(n)
          state.hp = state.hp - MOBS[2].bite
          if n == 800 then state.debt = 1 end
          hp, debt = state.hp, state.debt
        end"""
    host = edited(LUA_HOST, "bool reload(", "bool unused(")
    later = shop.build(host, edited(script, "bite = 5", "bite = 4.5", "100", "200"))
    report = rebase(shop, shop.play(shop.build(host, script), 900), later,
                    *shop.check("expect(w.lua.debt == 0)"))
    assert report["converted"]
    assert shop.json("inspect", report["file"], "lua.hp", "--step", 602)["value"] == -2900 - 9


def test_a_clusters_mark_becomes_a_new_one_that_says_where_it_came_from(shop, builds, cluster):
    mark = mark_in(cluster, builds["first"], 900, casts(900))
    report = cluster.json("rebase", mark, "--build", builds["later"], *shop.check(NO_DEBT),
                          *RENAMED)
    assert cluster.json("rerun", report["mark"])["verdict"] == "identical"
    shown = cluster.tickrec("show", report["mark"]).stdout
    assert f"Rebased from mark {mark}" in shown and "first fails in step 860" in shown


MINE = world("int armed = 0, harm = 0; /* paint */", """
    if (n == 100) armed = 1;
    harm = n == 800;""")


def test_a_failure_that_began_before_the_window_is_rebased_with_its_cause(shop):
    later = edited(MINE, "/* paint */", "int paint = 3;")
    old, unfixed, fixed = shop.build_all(MINE, later, edited(later, "armed = 1", "armed = 0"))
    rebase = ["rebase", shop.play(old, 900), *shop.check("expect(w.armed == 0)"),
              "-o", shop.new_folder() / "new.tickrec", "--build"]
    shop.tickrec(*rebase, fixed, code=INCONCLUSIVE)
    assert "its cause is before" in shop.json(*rebase, unfixed, "--from", 600,
                                              code=INCONCLUSIVE)["reason"]
    moved = shop.json(*rebase, unfixed)
    assert moved["first_step"] == 0
    shop.tickrec("batch", moved["file"], "--build", fixed, "--quick")
    shop.tickrec("batch", moved["file"], "--build", unfixed, "--quick", code=CHECK_FAILED)


@pytest.mark.parametrize("steps", [["--from", 850], ["--to", 750]])
def test_steps_that_leave_the_bug_out_are_refused(shop, steps):
    old, later = shop.build_all(MINE, edited(MINE, "/* paint */", "int paint = 3;"))
    result = shop.json("rebase", shop.play(old, 900), *shop.check("expect(w.harm == 0)"), *steps,
                       "-o", shop.new_folder() / "new.tickrec", "--build", later, code=INCONCLUSIVE)
    assert "does not fail in these steps" in result["reason"]
