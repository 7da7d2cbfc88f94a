"""Each patch is tried by the quickest method that is safe, on exact evidence (rules 20 and 22)."""
import shutil

import pytest

from harness import CANNOT_BE_TESTED, CHECK_FAILED, DIFFERS, INCONCLUSIVE
from workshop import Workshop, edited, engine, world

GAME = world("int hp = 100; /* field */ std::vector<int> hits;",
             "/* count */ if (n % 10 == 0) hits.push_back(n); if (n == 80) hp -= 200;",
             headers=["vector"])
RESERVES = ("if (n % 10", "if (n == 61) hits.reserve(999); if (n % 10")
COUNTS = ("/* field */", "int turns = 0;", "/* count */", "++turns;")
USES_THE_COUNT = ("hp -= 200", "hp -= turns")


@pytest.fixture(scope="module")
def file(tmp_path_factory):
    shop = Workshop(tmp_path_factory.mktemp("room"))
    return shop.play(shop.build(GAME), 100, lead=50)


@pytest.fixture
def shop(tmp_path):
    """Its cache is empty."""
    return Workshop(tmp_path, caches=True)


def rerun(shop, file, *edits, flags=()):
    return shop.json("rerun", file, "--build", shop.build(edited(GAME, *edits)), *flags, code=None)


def hp_in(report):
    field, = report["first_difference"]["fields"]
    assert (report["first_difference"]["step"], field["path"]) == (80, "hp")
    return int(field["patched"])


def test_other_bytes_with_the_same_values_are_equivalent(shop, file):
    case = [file, "--build", shop.build(edited(GAME, *RESERVES))]
    report = shop.json("rerun", *case)
    assert [report[key] for key in ("verdict", "method", "first_byte_difference", "evidence")] == [
        "equivalent", "graft", 61, ["hashes", "messages", "values"]]
    assert "other bytes from step 61" in shop.tickrec("rerun", *case).stdout
    assert shop.json("batch", *case)["passed"] == 1


def test_a_later_value_gives_both_steps(shop, file):
    report = rerun(shop, file, *RESERVES, "-= 200", "-= 1")
    assert (report["first_byte_difference"], hp_in(report)) == (61, 99)


def test_what_is_ignored_is_never_identical(shop, file):
    report = rerun(shop, file, "-= 200", "-= 1", flags=["--ignore", "hp"])
    assert (report["verdict"], report["first_byte_difference"]) == ("equivalent", 80)


def test_a_message_differs_whatever_is_ignored(shop, file):
    report = rerun(shop, file, "hp -= 200", 'tickrec_send(1, "ouch", 4)', flags=["--ignore", "hp"])
    assert [field["path"] for field in report["first_difference"]["fields"]] == [
        "outgoing message 0"]


def test_another_layout_plays_from_step_0(shop, file):
    first = rerun(shop, file, *COUNTS)
    assert (first["verdict"], first["method"], first["first_step"]) == (
        "equivalent", "from_step_0", 50)
    assert "layout" in [obstacle["kind"] for obstacle in first["obstacles"]]
    second = rerun(shop, file, *COUNTS, *USES_THE_COUNT)
    assert (second["method"], hp_in(second)) == ("from_step_0", 20)


def test_a_patch_does_not_read_back_the_file_that_the_original_wrote(shop, monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)
    report = shop.try_patch(world("int gold = 0, loaded = 0;", """++gold;
        if (n == 20) std::ofstream("save") << gold;
        if (n == 80) std::ifstream("save") >> loaded;""", headers=["fstream"]),
                            "loaded = 0;", "loaded = 0, bonus = 50;", "<< gold", "<< gold + bonus")
    assert (report["verdict"], report["doubt"]) == ("inconclusive", "unrecorded")


def test_a_warm_cache_passes_no_patch_that_its_own_past_would_fail(shop, file):
    spends_early = ("/* count */", "turns += n == 20;", "n == 80", "n == 80 && turns > 0")
    assert rerun(shop, file, *COUNTS[:2])["verdict"] == "equivalent"
    assert list(shop.folder.glob(".cache/tickrec/worlds/*"))
    shop.tickrec("rerun", file, "--build", shop.build(edited(GAME, *COUNTS[:2], *spends_early)),
                 *shop.check("expect(w.hp > 0)"), code=CHECK_FAILED)


def test_a_build_waits_for_step_0_once_and_the_next_has_a_preview(shop):
    late = edited(GAME, "n == 80", "n == 36'900")
    game, counts, fix = shop.build_all(late, edited(late, *COUNTS),
                                       edited(late, *COUNTS, *USES_THE_COUNT))
    case = ["rerun", shop.play(game, 37_000), "--build"]
    assert "must play from step 0" in shop.tickrec(*case, counts).stderr
    assert "must play from step 0" not in shop.tickrec(*case, counts).stderr
    assert "differs from step 36900" in shop.tickrec(*case, fix, code=DIFFERS).stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/cached-worlds.md")
def test_the_next_build_of_that_layout_is_grafted(shop, file):
    rerun(shop, file, *COUNTS)
    assert rerun(shop, file, *COUNTS, *USES_THE_COUNT)["method"] == "graft"


def test_an_attempt_that_keeps_its_new_state_otherwise_does_not_inherit_it(shop, file):
    assert rerun(shop, file, *COUNTS[:2])["verdict"] == "equivalent"
    report = rerun(shop, file, *COUNTS, *USES_THE_COUNT)
    assert (report["method"], hp_in(report)) == ("from_step_0", 20)


def test_a_world_that_has_left_the_recording_is_not_cached(shop, file):
    early = rerun(shop, file, *COUNTS, "n % 10 == 0", "n % 10 == 0 && n != 20")
    assert (early["question"], early["first_difference"]["step"]) == ("session", 20)
    assert rerun(shop, file, *COUNTS, *USES_THE_COUNT)["method"] == "from_step_0"


@pytest.mark.parametrize("harm", ["flipped", "cut", "no_folder"])
def test_a_broken_cache_changes_no_answer(shop, file, harm):
    rerun(shop, file, *COUNTS)
    kept, = shop.folder.glob(".cache/tickrec/worlds/*")
    content = bytearray(kept.read_bytes())
    content[-9] ^= 1
    kept.write_bytes(content[:20] if harm == "cut" else content)
    if harm == "no_folder":
        shutil.rmtree(kept.parent)
        kept.parent.write_text("")
    report = rerun(shop, file, *COUNTS, *USES_THE_COUNT)
    assert (report["method"], hp_in(report)) == ("from_step_0", 20)


@pytest.mark.parametrize("flags", [[], ["--afresh"]])
def test_without_the_sessions_start_another_layout_is_sent_to_rebase(shop, flags):
    file = shop.play(shop.build(GAME), 37_000)
    case = [shop.without_start(file), "--build", shop.build(edited(GAME, *COUNTS)), *flags]
    report = shop.json("rerun", *case, code=INCONCLUSIVE)
    assert report["doubt"] == "cannot_start" and "tickrec rebase" in report["advice"]
    assert "Obstacle: " in shop.tickrec("rerun", *case, code=INCONCLUSIVE).stdout
    assert shop.json("batch", *case, code=CANNOT_BE_TESTED)["inconclusive"] == 1
    shop.tickrec("rerun", *case, "--serve", "--trust", "--", "true", code=INCONCLUSIVE)


def test_a_check_alone_plays_only_the_window(shop, file):
    check = shop.check("expect(w.hp > 0)")
    # A proof would find that it only puts the bug off.
    late, wrong = shop.build_all(edited(GAME, "n == 80", "n == 150"), edited(GAME, "200", "300"))
    report = shop.json("rerun", file, "--build", late, *check, code=DIFFERS)
    assert (report["proof"], report["patched"]["check"]["outcome"]) == (None, "passed")
    assert report["original"]["check"]["first_failure"] == 80
    assert shop.json("batch", file, "--build", late, *check, "--quick")["passed"] == 1
    assert shop.json("batch", file, "--build", late, *check, code=CANNOT_BE_TESTED)["passed"] == 0
    shop.tickrec("rerun", file, "--build", wrong, *check, code=CHECK_FAILED)
    shop.tickrec("batch", file, "--build", wrong, *check, "--quick", code=CHECK_FAILED)


def test_a_quick_batch_passes_a_build_that_gets_past_the_crash(shop):
    crashing, fixed = shop.build_all(edited(GAME, "hp -= 200", "__builtin_trap()"), GAME)
    batch = ["batch", shop.play(crashing, 100, crashes=True), "--quick", "--build"]
    assert shop.json(*batch, fixed)["passed"] == 1
    assert shop.json(*batch, crashing, code=DIFFERS)["failed"] == 1


def test_a_proof_prints_the_window_first_and_claims_only_what_it_played(shop, file):
    case = [file, "--build", shop.build(edited(GAME, "-= 200", "-= 1")),
            *shop.check("expect(w.hp > 0)")]
    lines = shop.tickrec("prove", *case).stdout.splitlines()
    assert [line for line in lines if line.startswith("Differs")] == lines[:1]
    plays = shop.json("prove", *case)["plays_passed"]
    assert plays >= 48 and lines[-1] == (
        f"Fixed: the recorded failure of step 80 is gone, and the patch passed {plays} other "
        "plays.")


def test_a_play_that_wants_something_unrecorded_is_not_counted(shop):
    def plays(step):
        game = "#include <cstdio>\n" + edited(GAME, "/* count */",
                                              f'if (n == {step} && fopen("level", "r")) hp = 0;')
        original, fix = shop.build_all(game, edited(game, "-= 200", "-= 1"))
        proof = shop.prove(shop.play(original, 100, lead=50), fix, *shop.check("expect(w.hp > 0)"))
        assert proof["verdict"] == "proved"
        return proof["plays_passed"], proof["plays_cut_short"]
    passed, cut_short = plays(999_999)
    assert cut_short == 0 and plays(2000) == (passed - 4, 4)  # Only the long plays get there.


FIBRE = world("""ucontext_t home{}, fibre{}; std::vector<char> stack = std::vector<char>(1 << 16);
    static void patrol(World* it) {
      for (int lap = 1;; ++lap) it->hp += lap == 80, swapcontext(&it->fibre, &it->home);
    }
    int hp = 0;""", """
    if (n == 1) {
      getcontext(&fibre);
      fibre.uc_stack = {stack.data(), 0, stack.size()};
      makecontext(&fibre, (void (*)())patrol, 1, this);
    }
    swapcontext(&home, &fibre);""", headers=["ucontext.h", "vector"])


@pytest.mark.parametrize("compiler", ["g++", "clang++-19"])
def test_a_fibres_registers_and_stack_are_never_the_first_difference(shop, compiler):
    report = shop.try_patch(FIBRE, "int lap = 1;", "volatile long lap = 3;", "lap == 80",
                            "2 * (lap == 82)", compiler=compiler)
    assert hp_in(report) == 2 and report["possible_difference"]["step"] == 1


def test_a_global_that_starts_afresh_may_own_blocks(shop, file):
    report = rerun(shop, file, "/* count */", "static std::vector<int> seen; seen.push_back(n);",
                   flags=["--afresh"])
    assert (report["verdict"], report["method"]) == ("equivalent", "graft")


def test_a_row_of_a_table_that_has_grown_is_not_said_to_be_another(shop):
    game = world("const Gun* gun = nullptr;", "if (n == 80) gun = &kGuns[1];",
                 "struct Gun { int damage; }; const Gun kGuns[] = {{1}, {2}};")
    report = shop.try_patch(game, "{1}, ", "{1}, {7}, ", "kGuns[1]", "kGuns[2]")
    assert report["verdict"] in ("equivalent", "inconclusive")


def test_nor_is_a_past_borrowed_that_only_an_earlier_step_would_have_changed(shop, file):
    assert rerun(shop, file, *COUNTS[:2])["verdict"] == "equivalent"
    report = rerun(shop, file, *COUNTS[:3], "if (n == 5) turns = 150;", "200", "200 - turns")
    assert (report["method"], hp_in(report)) == ("from_step_0", 50)


def test_an_engines_new_field_has_its_past_though_it_is_not_saved(shop):
    report = shop.try_patch(engine("/* field */", "if (n == 999) drops.push_back(1);"),
                            "/* field */", "int turns = 0;", "n == 999", "++turns == 70",
                            options=["--tickrec-own-memory"])
    assert (report["first_difference"] or report["possible_difference"])["step"] == 70
