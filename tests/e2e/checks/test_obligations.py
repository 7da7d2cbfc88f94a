"""Each thing that a proof claims has a play that tested it, and a true fix is not blamed."""
import pytest

from workshop import BACKEND, INPUT, JOIN, LEAVE, Workshop, edited, world

NO_HARM = "expect(w.harm == 0)"


@pytest.fixture
def shop(tmp_path):
    return Workshop(tmp_path)


def proofs_of(shop, game, patches, steps, actions, *flags, **options):
    original, *builds = shop.build_all(game, *(edited(game, *patch) for patch in patches))
    file = shop.play(original, steps, actions, **options)
    return [shop.prove(file, build, *flags) for build in builds]


def verdicts_of(*arguments, **options):
    return [proof["verdict"] for proof in proofs_of(*arguments, **options)]


@pytest.mark.parametrize("flags, verdict", [([], "still_fails"), (["--from", 0], "inconclusive")])
def test_a_patch_that_mends_only_an_earlier_failure_is_not_proved(shop, flags, verdict):
    """Its pistol also moves the rocket's dice."""
    game = world("int harm = 0, dice = 0;", """
        harm = 0;
        for (const auto& action : actions) {
          if (tickrec::data_of(action) == "pistol") harm = 1;
          if (tickrec::data_of(action) == "rocket") harm = (dice + n) % 1000 == 900;
        }""")
    pistol = ("harm = 1;", "++dice;")
    assert verdicts_of(shop, game, [pistol, ("harm = 1;", "harm = 0;", "== 900", "< 0")], 2950,
                       [(100, INPUT, 1, "pistol"), (2900, INPUT, 1, "rocket")],
                       *shop.check(NO_HARM), *flags) == [verdict, "proved"]


@pytest.mark.parametrize("step", [100, 3000])
def test_another_roll_of_dice_that_no_input_moves_is_not_proved(shop, step):
    game = edited(world("int harm = 0; uint64_t first, dice;", f"""
        if (n == {step}) harm = (dice + 0) % 4 == 0;"""),
                  "World(uint64_t, std::string_view) {}", """
        World(uint64_t seed, std::string_view config) : first(seed), dice(seed - SEED) {}""")
    probe = shop.play(shop.build(edited(game, "SEED", "0")), 2)
    seed = shop.tickrec("inspect", probe, "first").stdout.split()[-1]
    game = edited(game, "SEED", f"{seed}ull")
    assert verdicts_of(shop, game, [("+ 0", "+ 1"), ("== 0;", "> 4;")],
                       step + 10, [], *shop.check(NO_HARM)) == ["inconclusive", "proved"]


@pytest.mark.parametrize("seed", ["std::random_device()()", "time(nullptr)"])
def test_nor_is_it_in_a_game_that_seeds_itself(shop, seed):
    """The check is against whatever the recorded room has rolled."""
    game = world(f"int roll = -1; uint64_t dice = {seed};", "if (n == 100) roll = dice % 2;",
                 headers=["ctime", "random"])
    original, lucky, fix = shop.build_all(
        game, edited(game, "dice % 2", "(dice + 1) % 2"), edited(game, "dice % 2", "2"))
    file = shop.play(original, 110)
    rolled = shop.tickrec("inspect", file, "roll").stdout.split()[-1]
    check = shop.check(f"expect(w.roll ~= {rolled})")
    assert [shop.prove(file, patch, *check)["verdict"]
            for patch in (lucky, fix)] == ["inconclusive", "proved"]


def test_a_crash_long_after_the_checks_failure_needs_plays_of_its_own(shop):
    game = world("int harm = 0, dice = 0; bool is_spoilt = false;", """
        harm = n == 100;
        if (!actions.empty() && (dice + n) % 2 == 0) abort();""", headers=["cstdlib"])
    mend = "harm = n == 100;", "dice += n == 100;"
    chest, check = [(1500, INPUT, 1, "chest")], (*shop.check(NO_HARM), "--from", 0)
    assert verdicts_of(shop, game, [mend, (mend[0], "", "abort()", "++dice")], 1600, chest, *check,
                       crashes=True) == ["inconclusive", "proved"]

    # Here that failure is the crash's cause.
    game = edited(game, "harm = n == 100;", "is_spoilt |= harm = n == 100;",
                  "(dice + n) % 2 == 0", "is_spoilt")
    assert verdicts_of(shop, game, [("n == 100", "n == 0")], 1600, chest, *check,
                       crashes=True) == ["proved"]


POOL = world("int used = 0, harm = 0, shots = 0, newest = 0; bool awaits = true;", """
    shots = 0;
    for (const auto& action : actions) {
      if (action.kind == TICKREC_ACTION_BACKEND) { if (!awaits) abort(); awaits = false; continue; }
      /* stamp */
      ++shots, harm = ++used > 20;
    }""", headers=["cstdlib", "string"])
LARGER_POOL, NO_LEAK = ("> 20", "> 80"), ("++used > 20", "used > 20")
SHOTS = [(step, INPUT, 1, step) for step in range(10, 250, 10)]
EACH_SHOT = f"if w.shots > 0 then {NO_HARM} end"


def test_long_plays_go_on_without_a_reply_that_cannot_come_twice(shop):
    larger, fix = proofs_of(shop, POOL, [LARGER_POOL, NO_LEAK], 250,
                            sorted([*SHOTS, (55, BACKEND, 0, "rank")]), *shop.check(EACH_SHOT))
    assert larger["verdict"] == "inconclusive" and "for longer" in larger["reason"]
    assert fix["verdict"] == "proved"


def test_long_plays_in_which_both_builds_crash_at_once_prove_nothing(shop):
    game = edited(POOL, "shots = 0;\n", "shots = 0; if (n == 600) abort();\n")
    proof, = proofs_of(shop, game, [LARGER_POOL], 250, SHOTS, *shop.check(EACH_SHOT))
    assert proof["verdict"] == "inconclusive" and "too soon" in proof["reason"]


@pytest.mark.parametrize("check", [EACH_SHOT, NO_HARM])
def test_long_plays_renew_the_stamps_by_which_a_game_drops_repeated_inputs(shop, check):
    game = edited(POOL, "/* stamp */", """
        const int stamp = std::stoi(std::string(tickrec::data_of(action)));
        if (stamp <= newest) continue;
        newest = stamp;""")
    larger, fix = proofs_of(shop, game, [LARGER_POOL, NO_LEAK], 250, SHOTS, *shop.check(check))
    assert larger["verdict"] == "inconclusive" and "for longer" in larger["reason"]
    assert fix["verdict"] == "proved"


CORPSES = world("int harm = 0, corpses = 0;", """
    for (const auto& action : actions)
      if (action.kind == TICKREC_ACTION_LEAVE) harm = ++corpses > 4;""")
VISITS = [*((5, JOIN, client, "x") for client in range(1, 6)),
          *((10 * client, LEAVE, client, "x") for client in range(1, 5)), (2900, LEAVE, 5, "x")]


def test_long_plays_repeat_the_leave_of_a_player_who_joined_before_the_window(shop):
    assert verdicts_of(shop, CORPSES, [("> 4", "> 5"), ("++corpses", "corpses")], 3000, VISITS,
                       *shop.check(NO_HARM)) == ["inconclusive", "proved"]


@pytest.mark.parametrize("leave, late_join", [(2800, "continue"), (2900, "abort()")])
def test_but_a_game_that_takes_no_late_joins_is_not_blamed_for_them(shop, leave, late_join):
    game = world("int harm = 0, players = 0;", f"""
        for (const auto& action : actions) {{
          if (action.kind == TICKREC_ACTION_JOIN && n > 9) {late_join};
          players += action.kind == TICKREC_ACTION_JOIN ? 1 : -1;
        }}
        harm = players < 0 || n == 2900;""", headers=["cstdlib"])
    assert verdicts_of(shop, game, [(" || n == 2900", "")], 3000,
                       [(5, JOIN, 1, "x"), (leave, LEAVE, 1, "x")],
                       *shop.check(NO_HARM)) == ["proved"]


def test_and_the_join_of_one_who_is_still_there_at_the_mark(shop):
    game = world("int harm = 0, seats = 0;", """
        for (const auto& action : actions)
          if (action.kind == TICKREC_ACTION_JOIN) harm = ++seats > 4;""")
    visits = [(10 * client + kind, kind, client, "x") for client in range(1, 5)
              for kind in (JOIN, LEAVE)]
    assert verdicts_of(shop, game, [("> 4", "> 5"), ("> 4", "< 0")], 3000,
                       [*visits, (2900, JOIN, 5, "x")],
                       *shop.check(NO_HARM)) == ["inconclusive", "proved"]


SPOILT = world("int harm = 0, weapon = 1;", """
    if (n == 100) weapon = 0;
    harm = actions.size() > 0 && weapon == 0;""")


def test_a_cause_that_is_older_than_twenty_minutes_is_reached(shop):
    blows = [(step, INPUT, 1, "hit") for step in range(36_900, 37_000, 7)]
    proof, = proofs_of(shop, SPOILT, [("weapon = 0;", "weapon = 2;")], 37_000, blows,
                       *shop.check(NO_HARM))
    assert (proof["verdict"], proof["first_step"]) == ("proved", 0)


def test_a_fix_is_not_said_to_fail_if_it_fails_nothing_from_earlier(shop):
    check = shop.check(f"if w.weapon == 0 and step.number > 700 then {NO_HARM} end")
    assert verdicts_of(shop, SPOILT, [("weapon = 0;", "weapon = 2;")], 900,
                       [(800, INPUT, 1, "hit")], *check) == ["never_exercised"]


def test_a_batch_with_no_build_passes_a_crash_that_happens_again(shop):
    file = shop.play(shop.build(world("", "if (n == 50) __builtin_trap();")), 99, crashes=True)
    assert shop.json("batch", file)["passed"] == 1


@pytest.mark.parametrize("read", [
    'access("stop.flag", F_OK)', 'getenv("DEBUG_AI") != nullptr', "getrandom(&dice, 4, 0)"])
def test_a_fix_of_a_crash_can_finish_a_step_that_goes_on_to_read(shop, read):
    game = world("int seen = 0, dice = 0;", f"if (actions.size() > 0) abort(); seen = {read};",
                 headers=["cstdlib", "sys/random.h", "unistd.h"])
    assert verdicts_of(shop, game, [("abort()", "++dice"), ("abort()", "__builtin_trap()")], 99,
                       [(50, INPUT, 1, "hit")], crashes=True) == ["proved", "crashed"]


@pytest.mark.parametrize("rocket", [400, 2900])
def test_nor_is_one_that_moves_the_dice_past_a_rare_marked_failure(shop, rocket):
    game = world("int harm = 0, dice = 0;", f"""
        harm = 0;
        if (n == 100) harm = 1;
        if (n == {rocket}) harm = !dice;""")
    lucky, fix = proofs_of(
        shop, game, [("harm = 1;", "++dice;"), ("harm = 1;", "harm = 0;", "!dice", "0")],
        rocket + 20, [], *shop.check(NO_HARM), "--from", 0)
    assert (lucky["verdict"], fix["verdict"]) == ("inconclusive", "proved")
    assert f"marked one of step {rocket} may be another bug" in lucky["reason"]


def test_a_fix_may_meet_harmless_instances_of_its_bug_between_two_failures(shop):
    """A shield that never drops does no harm unless its owner is hit."""
    game = world("int harm = 0, dice = 0; bool is_stuck[3] = {};", """
        harm = 0;
        for (const auto& action : actions) {
          bool& is_shielded = is_stuck[action.client];
          if (tickrec::data_of(action) == "shield") is_shielded = true;
          else harm |= std::exchange(is_shielded, false) /* other bug */;
        }""", headers=["utility"])
    actions = [(425, INPUT, 1, "shield"), (435, INPUT, 1, "hit"), (600, INPUT, 2, "shield"),
               (700, INPUT, 1, "shield"), (853, INPUT, 1, "hit")]
    fix = "is_shielded = true", "is_shielded = false"
    check = *shop.check(NO_HARM), "--from", 0
    assert verdicts_of(shop, game, [fix], 870, actions, *check) == ["proved"]

    # Here the marked failure is of another bug, which the patch misses as each shield moves dice.
    game = edited(game, "/* other bug */", "&& n < 550 || (n > 800 && dice == 0)")
    assert verdicts_of(shop, game, [(fix[0], "dice += n > 550")], 870, actions,
                       *check) == ["inconclusive"]


def test_rising_ids_are_no_stamps(shop):
    game = world("int harm = 0; std::vector<int> open = std::vector<int>(30);", """
        for (const auto& action : actions) {
          const int id = std::stoi(std::string(tickrec::data_of(action))) / 10;
          if (!std::exchange(open.at(id), 1)) harm = id == 20;
        }""", headers=["string", "utility", "vector"])
    assert verdicts_of(shop, game, [("id == 20", "0")], 250, SHOTS,
                       *shop.check(NO_HARM)) == ["proved"]


def test_a_leak_that_comes_a_while_after_an_old_players_leave_is_not_proved(shop):
    game = world("int harm = 0, corpses = 0, dying = 0;", """
        for (const auto& action : actions)
          if (action.kind == TICKREC_ACTION_LEAVE) dying = 45;
        if (dying > 0 && --dying == 0) harm = ++corpses > 4;""")
    visits = [*((5, JOIN, client, "x") for client in range(1, 6)),
              *((100 * client, LEAVE, client, "x") for client in range(1, 5)),
              (2900, LEAVE, 5, "x")]
    assert verdicts_of(shop, game, [("> 4", "> 5")], 3000, visits,
                       *shop.check(NO_HARM)) == ["inconclusive"]


@pytest.mark.parametrize("move, steps_later", [("LEAVE", 200), ("JOIN", 45)])
def test_nor_is_one_long_after_a_leave_or_a_join_but_its_fix_is(shop, move, steps_later):
    game = world("int harm = 0, corpses = 0, dying = 0;", f"""
        for (const auto& action : actions)
          if (action.kind == TICKREC_ACTION_{move} && n > 5) dying = {steps_later};
        if (dying > 0 && --dying == 0) harm = ++corpses > 4;""")
    kind, steps = {"LEAVE": LEAVE, "JOIN": JOIN}[move], [300, 600, 900, 1200, 2750]
    moves = [*((5, JOIN, client, "x") for client in range(1, 6) if kind == LEAVE),
             *((step, kind, client, "x") for client, step in enumerate(steps, 1))]
    assert verdicts_of(shop, game, [("> 4", "> 5"), ("++corpses", "corpses")], 3000, moves,
                       *shop.check(NO_HARM)) == ["inconclusive", "proved"]


LOBBY = world("int harm = 0, refused = 0, seats = 0; bool is_in[9] = {}, is_known[9] = {};", """
    for (const auto& action : actions) {
      const auto client = action.client;
      if (action.kind == TICKREC_ACTION_JOIN) {
        if (n < 500) is_in[client] = is_known[client] = true, ++seats; else { /* late */ }
      }
      if (action.kind == TICKREC_ACTION_LEAVE) is_in[client] = false;
      if (tickrec::data_of(action) == "rocket" && is_in[client] && seats > 1) harm = 2;
    }
    if (n > 500 && !is_in[1] && !is_in[2]) harm = 1; /* after */""")
ROCKET = [(10, JOIN, 1, "x"), (20, JOIN, 2, "x"), (900, INPUT, 2, "rocket")]


@pytest.mark.parametrize("late", ["", "++refused;"])
def test_a_fix_is_not_doubted_for_a_join_that_a_closed_lobby_ignores_or_counts(shop, late):
    assert verdicts_of(shop, edited(LOBBY, "/* late */", late), [("harm = 2", "harm = 0")], 950,
                       ROCKET, *shop.check(NO_HARM), lead=950) == ["proved"]


@pytest.mark.parametrize("late", [
    "++seats;", "seats += is_known[client];",
    "if (is_known[client]) is_in[client] = true, ++seats; else ++refused;"],
    ids=["watchers", "known_watchers", "reconnections"])
def test_but_what_late_joins_use_up_still_runs_out(shop, late):
    assert verdicts_of(shop, edited(LOBBY, "/* late */", late), [("seats > 1", "seats > 5")], 950,
                       ROCKET, *shop.check(NO_HARM), lead=950) == ["inconclusive"]


@pytest.mark.parametrize("shows", ['tickrec::data_of(action) == "shot" && is_in[2]', "is_in[2]"])
def test_but_a_leak_that_is_put_off_in_such_a_game_still_shows(shop, shows):
    game = world("int harm = 0, corpses = 0; bool is_in[9] = {};", f"""
        for (const auto& action : actions) {{
          if (action.kind == TICKREC_ACTION_JOIN && n < 500) is_in[action.client] = true;
          if (action.kind == TICKREC_ACTION_LEAVE && is_in[action.client] && action.client != 2)
            is_in[action.client] = false, ++corpses;
          if ({shows}) harm = corpses > 1;
        }}""")
    moves = [*((10, JOIN, client, "x") for client in range(1, 5)), (600, LEAVE, 3, "x"),
             (800, LEAVE, 4, "x"), (900, INPUT, 2, "shot")]
    assert verdicts_of(shop, game, [("> 1", "> 2")], 950, moves, *shop.check(NO_HARM),
                       lead=950) == ["inconclusive"]
