"""Everyday patches. A re-run from step 0 tells what each really does."""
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
    "sentry_new_table", "tailor_renamed", "tailor_appended",
    "tailor_passing_captures",
    "tinkerer_original", "tinkerer_new_parameter", "tinkerer_made_static",
    "tinkerer_swapped_statics"])
def test_a_harmless_patch_that_suits_the_world_is_grafted_and_identical(rerun, patch):
    assert rerun(patch, "--from", 0)["verdict"] in ("identical", "equivalent")
    report = rerun(patch)
    assert (report["verdict"], report["method"]) == ("identical", "graft")


OBSTACLES = {
    "layout": """sentry_before_last_state sentry_before_unlisted sentry_in_namesake_enum
        sentry_new_alternative sentry_derived_field sentry_first_field sentry_in_key_enum
        sentry_new_comparator sentry_transposed tailor_wider_in_map tailor_local_enum
        tailor_kept_local_enum tailor_longer_arrays tailor_undescribed_field tailor_globals_field
        tinkerer_last_row tinkerer_wider_rows tinkerer_loose_in_global
        tinkerer_loose_in_member tinkerer_retyped_buffer tinkerer_first_row
        tinkerer_new_and_edited_rows saver_new_member saver_new_field miser_new_scratch
        miser_reordered_part""",
    "retired_symbol": "tinkerer_row_before_all",
    "new_global": "sentry_new_reference sentry_new_alias tinkerer_new_static",
    "set_up": """sentry_new_first_value tinkerer_edited_row tinkerer_longer_vector
        tinkerer_swapped_rows"""}


@pytest.mark.parametrize("patch, kind", [(patch, kind) for kind, patches in OBSTACLES.items()
                                         for patch in patches.split()])
def test_a_harmless_patch_that_could_misread_the_world_makes_its_own(rerun, patch, kind):
    for flags in [], ["--from", 0]:
        report = rerun(patch, *flags)
        assert (report["verdict"], report["method"]) == ("equivalent", "from_step_0"), report
        assert kind in [obstacle["kind"] for obstacle in report["obstacles"]]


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
    ("sentry_tuned_unnamed_enum", "total"),
    ("sentry_edited_text", "challenge"), ("tinkerer_new_listing", "tinkerer::catalogue"),
    ("tinkerer_new_id", "tinkerer::ids_taken")])
def test_a_change_is_found_where_a_run_from_step_0_finds_it(rerun, patch, path):
    truth = rerun(patch, "--from", 0)["first_difference"]
    assert truth["fields"][0]["path"] == path
    assert rerun(patch)["first_difference"] == truth


def test_a_pointer_into_a_table_of_numbers_keeps_its_place(rerun):
    assert rerun("sentry_swapped_rows")["first_difference"]["fields"][0]["path"] == "total"


def test_a_tuned_static_differs_when_it_is_built_or_else_when_it_is_used(rerun):
    for flags, path in (["--from", 0], "sentry::fine::kFines[1]"), ([], "total"):
        assert rerun("sentry_tuned_static", *flags)["first_difference"]["fields"][0]["path"] == path
