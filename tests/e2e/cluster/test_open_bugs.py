"""Runs the C++ tests of open bugs, which are disabled: GoogleTest cannot expect a failure."""
import pytest

from harness import BIN, run


@pytest.mark.xfail(strict=True, reason="docs/known-issues.md describes it")
@pytest.mark.parametrize("program, test", [
    ("recorder_test", "Scrub.DISABLED_ReadsALargeDiskWithinAMinute"),
    ("capture_test", "Capture.DISABLED_AShortLivedWriteThatHasNoMarkIsHashedOrNoticed"),
    ("gateway_test", "Fencing.DISABLED_ADrillsEmptyRecordersWithTheLiveSettingsTakeNoLiveMark"),
    ("gateway_test", "Fencing.DISABLED_ARebuildWithNoKeepersCopyKeepsTheEditsThatGatewaysHave"),
    ("gateway_test", "MakingRoom.DISABLED_SavesTheFirstSuchPress"),
    ("gateway_test", "GatewayTest.DISABLED_AFrozenHolderDelaysNoLookUp"),
    ("ledger_test", "Judge.DISABLED_NeverEnrolsAMarkThatWasPurgedLongAgo"),
    ("recorder_test", "Bin.DISABLED_StaysOutsideTheShareAfterARestartWithNoKeeperUp"),
])
def test_in_cpp(program, test):
    run(BIN / program, "--gtest_also_run_disabled_tests", f"--gtest_filter={test}", env=None)


# Not strict, since any change to a service gives a seed another history.
@pytest.mark.xfail(reason="journal/bugs/failing-seeds-of-changes.md")
@pytest.mark.parametrize("seed", [1632, 1956, 2117, 2440, 2554])
def test_a_seed_of_changes(seed):
    run(BIN / "tickrec-simulate", seed, "--changes", env=None)
