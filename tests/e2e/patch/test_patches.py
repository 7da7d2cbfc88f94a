"""Everyday patches. A re-run from step 0 needs no hand-over, so it tells what each really does."""
import functools

import pytest

from duel import Desk
from harness import BUILD

GAMES = BUILD / "tests" / "games"


@pytest.fixture(scope="module")
def rerun(tmp_path_factory):
    desk = Desk(tmp_path_factory.mktemp("desk"))
    recording = functools.cache(lambda game: desk.record("", GAMES / f"{game}_original.so").file)

    def run(patch, *flags):
        return desk.json("rerun", recording(patch.split("_")[0]), "--build", GAMES / f"{patch}.so",
                         *flags, code=None)
    return run


@pytest.mark.parametrize("patch", [
    "sentry_original", "sentry_last_state", "sentry_before_count", "sentry_new_text",
    "sentry_before_last_state", "sentry_before_unlisted", "sentry_in_namesake_enum",
    "sentry_new_alternative",
    "tailor_renamed", "tailor_wider_in_map", "tailor_local_enum",
    "tailor_kept_local_enum",
    "tinkerer_original", "tinkerer_edited_row", "tinkerer_last_row", "tinkerer_row_before_all",
    "tinkerer_wider_rows", "tinkerer_new_parameter", "tinkerer_made_static",
    "saver_new_member", "miser_new_scratch", "miser_reordered_part"])
def test_a_harmless_patch_takes_the_world_over_and_makes_no_difference(rerun, patch):
    assert rerun(patch, "--from", 0)["verdict"] == "identical"
    report = rerun(patch)
    assert (report["verdict"], report["from_step_0"]) == ("identical", None)


@pytest.mark.parametrize("patch", [
    "sentry_derived_field", "sentry_first_field", "tinkerer_loose_in_global",
    "tinkerer_loose_in_member", "saver_new_field", "tailor_appended"])
def test_a_harmless_patch_with_new_state_takes_the_world_over_only_if_asked(rerun, patch):
    report = rerun(patch)
    assert (report["verdict"], report["first_step"]) == ("identical", 0)
    assert " is new" in report["from_step_0"]
    report = rerun(patch, "--afresh")
    assert (report["verdict"], report["from_step_0"]) == ("identical", None)


@pytest.mark.parametrize("patch, words", [
    ("sentry_in_key_enum", "the patch changes the keys of its table"),
    ("sentry_new_comparator", "the patch changes the order of its table"),
    ("sentry_new_reference", "g_first_laps points into another copy"),
    ("sentry_new_alias", "kGate points into another copy"),
    ("sentry_new_first_value", "g_stunned_steps from 0 to 3"),
    ("sentry_new_table", "With no patch"),
    ("sentry_transposed", "may be a tagged, unaligned or integer pointer"),
    ("tailor_longer_arrays", "may be a tagged, unaligned or integer pointer"),
    ("tailor_undescribed_field", "may be a tagged, unaligned or integer pointer"),
    ("tailor_globals_field", "Receipt::tip is new, and nothing says what it would hold"),
    ("tailor_passing_captures", "the captures of a lambda of make_delegate"),
    ("tinkerer_longer_vector", "depth points into tinkerer::kDepths"),
    ("tinkerer_swapped_statics", "whether its count"),
    ("tinkerer_new_static", "whether its tinkerer::next_ticket"),
    ("tinkerer_retyped_buffer", "readings[0] cannot be carried over"),
    ("tinkerer_first_row", "kSizes"),
    ("tinkerer_swapped_rows", "kSizes"),
    ("tinkerer_new_and_edited_rows", "kSizes")])
def test_a_harmless_patch_that_could_misread_the_world_makes_its_own(rerun, patch, words):
    report = rerun(patch)
    assert words in report["from_step_0"] and report["verdict"] == "identical", report


@pytest.mark.parametrize("patch, words", [
    ("sentry_in_unnamed_enum", "mood is 1 in the original and 2 in the patch, but"),
    ("sentry_in_index_enum", "renumbers sentry::Ammo"),
    ("sentry_new_row", "moves rows of sentry::kRanges"),
    ("sentry_wider_id", "it may be -1"),
    ("sentry_reordered_captures", "ration.captures_[0]"),
    ("sentry_reference_captures", "call.captures_[1]"),
    ("tailor_kept_captures", "call.captures_[0]"),
    ("tailor_renamed_and_reordered", "renumbers tailor::Cloth"),
    ("tinkerer_new_capture", "chore.captures_[0]"),
    ("tinkerer_new_virtual", "measure"),
    ("tinkerer_new_field", "the patch changes types that it may hold"),
    ("saver_reordered_tail", "the patch changes types that it may hold"),
    ("saver_new_row", "moves rows of saver::kWeights")])
def test_numbers_whose_meaning_a_patch_changes_settle_nothing(rerun, patch, words):
    report = rerun(patch)
    assert report["verdict"] == "inconclusive" and words in report["reason"], report


@pytest.mark.parametrize("patch, path", [
    ("sentry_tuned_static", "total"), ("sentry_tuned_unnamed_enum", "total"),
    ("sentry_edited_text", "challenge"), ("tinkerer_new_listing", "tinkerer::catalogue"),
    ("tinkerer_new_id", "tinkerer::ids_taken")])
def test_a_change_is_found_where_a_run_from_step_0_finds_it(rerun, patch, path):
    truth = rerun(patch, "--from", 0)["first_difference"]
    assert truth["fields"][0]["path"] == path
    assert rerun(patch)["first_difference"] == truth


def test_a_pointer_into_a_table_of_numbers_keeps_its_place(rerun):
    assert rerun("sentry_swapped_rows")["first_difference"]["fields"][0]["path"] == "total"
