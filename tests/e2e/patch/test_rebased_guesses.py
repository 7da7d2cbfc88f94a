"""What a conversion guesses is held against the new build's own play, where that can be had."""
import pytest

from harness import BIN, INCONCLUSIVE, OK
from workshop import LUA_HOST, Workshop, edited, mark_in, world

known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")

PAINTED = ("/* paint */", "int paint = 3;")
# `wind` makes the builds play differently, so only the failure shows that a world will do.
STUCK, WIND = "wind += 1; stuck = n >= 280;", ("wind += 1", "wind += 2")

LATENT = world("int armed = 0, harm = 0, wind = 0; /* paint */",
               "wind += 1; if (n == 100) armed = 1; harm = armed && n == 280;")


@pytest.fixture
def shop(tmp_path):
    return Workshop(tmp_path)


def rebase(shop, mark, build, check, code=OK):
    """Gives the exit code and the new mark."""
    file = shop.new_folder() / "moved.tickrec"
    done = shop.tickrec("rebase", mark, "--build", build, "-o", file, *check, code=code)
    return done.returncode, file


def rebase_past_a_cause(shop, *edits, flags=()):
    old, new = shop.build_all(LATENT, edited(LATENT, *PAINTED, *edits))
    return rebase(shop, shop.play(old, 300, lead=100), new,
                  [*shop.check("expect(w.harm == 0)"), *flags], code=None)


def test_a_build_that_mends_a_cause_from_before_the_window_is_refused(shop):
    assert rebase_past_a_cause(shop, "armed = 1", "armed = 0")[0] == INCONCLUSIVE


def assert_mends(desk, mark, fixed, check):
    """Nothing excludes luck in so small a game, but the fix is not said to fail."""
    report = desk.json("prove", mark, "--build", fixed, *check, code=None)
    assert report["patched"]["check"]["outcome"] == "passed"


@pytest.mark.parametrize("edit", [(), ("paint = 3;", "paint[2]{3};", "+= 1", "+= 1, ++paint[1]")],
                         ids=["same_world", "own_world"])
def test_such_a_fix_passes_on_the_rebased_mark(shop, edit):
    code, file = rebase_past_a_cause(shop, *edit)
    assert code == OK
    fixed = shop.build(edited(LATENT, *PAINTED, *edit, "armed = 1", "armed = 0"))
    assert_mends(shop, file, fixed, shop.check("expect(w.harm == 0)"))


def test_so_it_does_in_a_cluster(shop, cluster):
    later = edited(LATENT, *PAINTED)
    old, new, fixed = shop.build_all(LATENT, later, edited(later, "armed = 1", "armed = 0"))
    moved = cluster.json("rebase", mark_in(cluster, old, 300, lead=100), "--build", new,
                         *shop.check("expect(w.harm == 0)"))
    assert_mends(cluster, moved["mark"], fixed, shop.check("expect(w.harm == 0)"))


def test_a_graft_on_a_rebased_mark_is_confirmed_from_step_0(shop):
    _, file = rebase_past_a_cause(shop)
    patch = shop.build(edited(LATENT, *PAINTED, "n == 100", "n == 101"))
    assert shop.json("rerun", file, "--build", patch, code=None)["verdict"] == "differs"


def test_a_user_may_ask_for_the_recorded_world_all_the_same(shop):
    assert rebase_past_a_cause(shop, "armed = 1", "armed = 0", flags=["--from", 200])[0] == OK


@known_issue
def test_so_is_one_that_is_tuned_as_well(shop):
    assert rebase_past_a_cause(shop, "armed = 1", "armed = 0", *WIND)[0] == INCONCLUSIVE


def test_a_build_that_mends_only_the_marked_failure_is_refused(shop):
    source = world("int harm = 0; /* paint */", "harm = n == 220 || n == 290;")
    old, fixed = shop.build_all(source, edited(source, *PAINTED, " || n == 290", ""))
    code, _ = rebase(shop, shop.play(old, 300, lead=100), fixed,
                     shop.check("expect(w.harm == 0)"), code=None)
    assert code == INCONCLUSIVE


def batch_with_a_new_field(shop, play):
    source = world("std::vector<Foe> foes;", """
        if (n == 100 || n == 110) {
          const int health = n == 100 ? 500 : 100;
          foes.push_back({health /* keep */});
        }
        if (n == 2980) for (Foe& foe : foes) foe.health = std::min(foe.health + 50, 500);""",
                   "struct Foe { int health; /* field */ };", ["algorithm", "vector"])
    later = edited(source, "/* field */", "int most;", "/* keep */", ", health")
    old, unfixed, fixed = shop.build_all(source, later, edited(later, "50, 500", "50, foe.most"))
    check = shop.check("for _, foe in each(w.foes) do expect(foe.health ~= 150) end")
    _, file = rebase(shop, play(old, 3000, lead=100), unfixed, check)
    return shop.tickrec("batch", file, "--build", fixed, "--quick", code=None)


def test_a_fix_that_needs_a_new_field_passes_on_the_rebased_mark(shop):
    done = batch_with_a_new_field(shop, shop.play)
    assert done.returncode == OK, done.stdout


@known_issue
def test_nor_does_it_need_the_sessions_start(shop):
    done = batch_with_a_new_field(shop, shop.play_without_start)
    assert done.returncode == OK, done.stdout


def seen_after_rebase(shop, old, new, path, check):
    """A value in the rebased mark, and in the new build's own recording."""
    _, file = rebase(shop, shop.play(old, 300, lead=100), new, shop.check(check))
    return [shop.json("inspect", each, path, "--step", 290)["value"]
            for each in (file, shop.play(new, 300, lead=100))]


def seen_in_game(shop, before, members, early, seen, *edits):
    """`early` runs before the window, and the game works `seen` out within it."""
    source = world(members + "long seen = -1; int wind = 0; bool stuck = false;",
                   f"if (n == 10) {{ {early} }} if (n == 250) seen = {seen};" + STUCK, before,
                   ["tuple", "vector"])
    old, new = shop.build_all(source, edited(source, *WIND, *edits))
    return seen_after_rebase(shop, old, new, "seen", "expect(w.stuck == false)")


def test_a_short_array_whose_tail_is_zeros_grows_with_its_type(shop):
    rebased, own = seen_in_game(
        shop, "struct Foe { int hp = 0; /* more */ };", "Foe* foes = nullptr; Foe* boss = nullptr;",
        "foes = new Foe[2]; foes[0].hp = 5; boss = new Foe{48};", "foes[1].hp",
        "/* more */", "int armour[7] = {};")
    assert rebased == own


def test_a_vector_moves_with_the_enum_that_indexes_it(shop):
    rebased, own = seen_in_game(
        shop, "enum Weapon { kRifle, kBow, kAxe, kWeapons };",
        "std::vector<int> ammo = std::vector<int>(kWeapons); Weapon held = kRifle;",
        "ammo[kRifle] = 50, ammo[kBow] = 8, ammo[kAxe] = 1;", "ammo[kBow]",
        "kRifle, kBow", "kRifle, kPistol, kBow")
    assert rebased == own


def test_the_new_elements_of_a_longer_array_are_constructed(shop):
    rebased, own = seen_in_game(
        shop, "struct Slot { int owner = -1; }; constexpr int kSlots = 4;", "Slot slots[kSlots];",
        "slots[0].owner = 3;", "slots[kSlots - 1].owner", "kSlots = 4", "kSlots = 8")
    assert rebased == own


def test_a_tuple_with_a_new_first_member_keeps_its_values(shop):
    rebased, own = seen_in_game(
        shop, "", "std::tuple<int, long> score;",
        "std::get<int>(score) = 5, std::get<long>(score) = 7;", "std::get<int>(score)",
        "<int, long>", "<bool, int, long>")
    assert rebased == own


def test_a_scripts_tuned_number_does_not_go_to_an_entry_that_has_moved_up(shop):
    script = """waves = {4, 4, 7}
                function on_step(n)
                  if n == 10 then waves[1], waves[2], waves[3] = waves[2], waves[3] end
                  if n == 250 then seen = waves[1] end
                end"""
    host = edited(LUA_HOST, "lua_State* lua", "int wind = 0; bool stuck = false; lua_State* lua",
                  'lua_getglobal(lua, "on_step");', STUCK + 'lua_getglobal(lua, "on_step");')
    old = shop.build(host, script)
    new = shop.build(edited(host, *WIND), edited(script, "{4,", "{9,"))
    rebased, own = seen_after_rebase(shop, old, new, "lua.seen", "expect(w.stuck == false)")
    assert rebased == own


def test_a_session_that_a_patch_took_over_is_rebased(shop):
    source = world("int distance = 0; /* paint */ int (*think)(int) = chase;",
                   "distance += think(n);",
                   "__attribute__((noinline)) int chase(int n) { return n % 5 + 1; }")
    patched = edited(source, "+ 1;", "+ 2;")
    old, patch, later = shop.build_all(source, patched, edited(patched, *PAINTED))
    shop.tickrec("rerun", shop.play(old, 100, lead=50), "--take-over", "--build", patch, "--trust",
                 "--", BIN / "duel-server", old, "", folder := shop.new_folder(), 40)
    rebase(shop, shop.marked_file_in(folder), later, [])


def test_a_check_need_not_suit_the_builds_own_world(shop):
    source = world("std::vector<int> foes;", "if (n == 100) foes = {5}; if (n == 280) foes[0] = 0;",
                   headers=["vector"])
    old, new = shop.build_all(source, edited(source, "n == 100", "n == 250"))
    rebase(shop, shop.play(old, 300, lead=100), new, shop.check("expect(w.foes[0] + 0 > 0)"))


def test_an_earlier_failure_that_has_moved_is_not_the_marked_one(shop):
    source = world("int harm = 0;", "harm = n == 230 || n == 245 || n == 290;")
    old, new = shop.build_all(source, edited(source, "n == 245 || n == 290", "n == 246"))
    rebase(shop, shop.play(old, 300, lead=100), new, shop.check("expect(w.harm == 0)"),
           INCONCLUSIVE)


@known_issue
def test_a_failure_that_recurs_may_have_another_rhythm(shop):
    source = world("int harm = 0;", "harm = n >= 210 && (n - 210) % 20 == 0;")
    old, new = shop.build_all(source, edited(source, "% 20", "% 33"))
    rebase(shop, shop.play(old, 300, lead=100), new, shop.check("expect(w.harm == 0)"))


def test_a_large_start_is_left_out(shop):
    source = world("std::vector<long> map; /* paint */", "", headers=["random", "vector"]).replace(
        "string_view) {}", "string_view) : map(2200000) { std::mt19937_64 dice; "
                           "for (long& tile : map) tile = dice(); }").replace(
        "/* paint */", "static uint64_t heap_bytes(std::string_view) { return 40 << 20; } "
                       "/* paint */")
    old, new = shop.build_all(source, edited(source, *PAINTED))
    report = shop.json("rebase", shop.play(old, 300, lead=100), "--build", new,
                       "-o", shop.folder / "new.tickrec")
    assert "left out: they take more than" in str(report["carried_over"])
    assert shop.json("rerun", report["file"])["verdict"] == "identical"
