"""Runs the C++ tests of open bugs, which are disabled: GoogleTest cannot expect a failure."""
import pytest

from harness import BIN, run


@pytest.mark.xfail(strict=True, reason="docs/known-issues.md describes it")
@pytest.mark.parametrize("program, test", [
    ("gateway_test", "Operations.DISABLED_AMarkThatNoHolderHasTimedIsFoundByItsAge"),
    ("gateway_test", "Operations.DISABLED_AMarkThatLosesEveryCopyWhileNoGatewayRuns*"),
    ("gateway_test", "Founding.DISABLED_EmptiedRecordersConfirmNothingThoughTheGatewayIsEmptyToo"),
    ("recorder_test", "Bin.DISABLED_NewMarksFillTheShareThoughTheBinIsFullAndThereIsNoQuorum"),
    ("recorder_test", "Scrub.DISABLED_ReadsALargeDiskWithinAMinute"),
    ("capture_test", "Capture.DISABLED_AShortLivedWriteThatHasNoMarkIsHashedOrNoticed"),
])
def test_in_cpp(program, test):
    run(BIN / program, "--gtest_also_run_disabled_tests", f"--gtest_filter={test}", env=None)
