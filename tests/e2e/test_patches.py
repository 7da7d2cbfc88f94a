"""Everyday patches. A re-run from step 0 needs no hand-over, so it tells what each really does."""
import pytest

from duel import Desk
from harness import BUILD, DIFFERS, OK

GAMES = BUILD / "tests" / "games"


def why_not_handed_over(report):
    reason, = (line for line in report.splitlines() if line.startswith("Replayed from step 0, "))
    return reason


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    return Desk(tmp_path_factory.mktemp("desk"))


@pytest.fixture(scope="module")
def rerun(desk):
    file = desk.record("", GAMES / "sentry_original.so").file

    def run(variant, *flags, code):
        done = desk.tickrec("rerun", file, "--build", GAMES / f"sentry_{variant}.so", *flags,
                            code=code)
        return done.stdout + done.stderr
    return run


@pytest.mark.parametrize("variant", ["original", "last_state", "before_count", "new_text"])
def test_a_harmless_patch_makes_no_difference(rerun, variant):
    rerun(variant, "--from", 0, code=OK)
    rerun(variant, code=OK)


def test_a_constant_in_an_unnamed_enum_can_be_tuned(rerun):
    assert "first changes step 150" in rerun("tuned_unnamed_enum", code=DIFFERS)


@pytest.mark.parametrize("variant, words", [
    ("before_last_state", "Life changed ('kDowned' is new)"),
    ("in_unnamed_enum", "the enum of sentry::kAlarmed changed"),
    ("in_namesake_enum", "Door::State::kOpen has another number"),
    ("before_unlisted", "Guard::State::kAsleep has another number"),
    ("in_key_enum", "renumbers an enum in the keys of keys"),
    ("new_alternative", "World::orders changed its type"),
    ("new_comparator", "World::ranks changed its type"),
    ("transposed", "'yard' moved, changed"),
    ("swapped_rows", "kInnerBeat, and the patch adds or removes rows"),
    ("derived_field", "Dog changed, and animals[0] is one"),
    ("reordered_captures", "what a lambda of that function captures"),
    ("reference_captures", "what a lambda of that function captures"),
    ("new_reference", "g_first_laps points into another copy")])
def test_a_patch_that_would_misread_the_world_is_not_handed_it(rerun, variant, words):
    assert words in why_not_handed_over(rerun(variant, code=None))


@pytest.mark.parametrize("variant, words", [
    ("in_index_enum", "values of Ammo by name. The patch renumbers it"),
    ("first_field", "pointers to the start of Squad"),
    ("new_alias", "kGate points into another copy"),
    ("new_row", "moves rows of sentry::kRanges"),
    ("new_table", "One that meant the end of that"),
    ("wider_id", "target: original 255, patched 65535"),
    ("new_first_value", "g_stunned_steps has the patch's first value")])
def test_a_difference_that_may_be_the_hand_overs_has_its_cause_named(rerun, variant, words):
    assert words in rerun(variant, code=None)


@pytest.mark.parametrize("variant", ["tuned_static"])
def test_a_change_that_a_hand_over_would_come_too_late_for_takes_effect(rerun, variant):
    truth = rerun(variant, "--from", 0, code=DIFFERS).splitlines()[0]
    assert rerun(variant, code=DIFFERS).splitlines()[0] == truth


@pytest.fixture(scope="module")
def patch_of(desk):
    files = {}

    def run(game, variant, *flags, code):
        if game not in files:
            files[game] = desk.record("", GAMES / f"{game}_original.so").file
        patch = ["rerun", files[game], "--build", GAMES / f"{game}_{variant}.so"]
        done = desk.tickrec(*patch, *flags, code=code)
        return done.stdout + done.stderr
    return run


@pytest.mark.parametrize("game, variant", [
    ("tailor", "appended"), ("tailor", "renamed"), ("tailor", "longer_arrays"),
    ("tailor", "wider_in_map"), ("tailor", "passing_captures"), ("saver", "new_member"),
    ("miser", "new_scratch")])
def test_a_changed_type_that_reads_the_world_alike_is_not_refused(patch_of, game, variant):
    patch_of(game, variant, "--from", 0, code=OK)
    patch_of(game, variant, code=OK)


def test_a_functions_own_enum_class_may_be_renumbered_and_is_named(patch_of):
    assert "renumbers stitch::Side" in patch_of("tailor", "local_enum", code=OK)


@pytest.mark.parametrize("game, variant, words", [
    ("tailor", "renamed_and_reordered", "World::shelves changed its type"),
    ("tailor", "kept_captures", "what a lambda of that function captures"),
    ("tailor", "undescribed_field", "('rolls' is new), and the schema does not describe it"),
    ("tailor", "globals_field", "Receipt changed ('tip' is new), and no described field leads"),
    ("tailor", "kept_local_enum", "stitch::Turn changed"),
    ("miser", "reordered_part", "Coins changed")])
def test_a_changed_type_that_would_misread_the_world_is_not_handed_it(patch_of, game, variant, words):
    assert words in why_not_handed_over(patch_of(game, variant, code=None))


def test_saved_state_that_is_not_described_is_not_taken_on_trust(desk):
    file = desk.record("", GAMES / "saver_original.so").file
    patch = ["--build", GAMES / "saver_reordered_tail.so"]
    desk.tickrec("rerun", file, *patch, "--from", 0)
    assert "Odds changed" in desk.why_not_handed_over(file, patch[1])
    report = desk.tickrec("rerun", file, "--build", GAMES / "saver_new_row.so", code=None).stdout
    assert "what save writes" in report and "moves rows of saver::kWeights" in report
