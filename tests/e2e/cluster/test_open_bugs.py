"""Runs the C++ tests of open bugs, which are disabled: GoogleTest cannot expect a failure."""
import pytest

from harness import BIN, run


@pytest.mark.xfail(strict=True, reason="a known issue")
@pytest.mark.parametrize("program, test", [
    ("gateway_test", "OpenBugs.DISABLED_AnEditOutlastsEveryKeepersOldDisk*"),
    ("gateway_test", "OpenBugs.DISABLED_AnEditWithNoVersion*"),
    ("gateway_test", "OpenBugs.DISABLED_AMarkThatLosesEveryCopy*"),
    ("gateway_test", "OpenBugs.DISABLED_AStrangerTakesNoMark*"),
    ("gateway_test", "OpenBugs.DISABLED_ARecorderThatIsCutOff*"),
    ("gateway_test", "OpenBugs.DISABLED_ARevocationOutlastsEveryDisk*"),
    ("gateway_test", "OpenBugs.DISABLED_AGatewayThatWasNeverAdmitted*"),
    ("gateway_test", "Founding.DISABLED_EmptiedRecordersConfirmNothingThoughTheGatewayIsEmptyToo"),
    ("gateway_test", "EarlyMoments.DISABLED_AConfirmedListHasAMark*"),
    ("gateway_test", "EarlyMoments.DISABLED_AnEditIsTakenOnceStatusShowsAllUp*"),
    ("gateway_test", "EarlyMoments.DISABLED_AnEditIsTakenThoughTwoOfSix*"),
    ("gateway_test", "EarlyMoments.DISABLED_ANewClusterGetsALedger*"),
    ("gateway_test", "EarlyMoments.DISABLED_NoGatewayWaitsForAReplacedDisk*"),
    ("gateway_test", "EarlyMoments.DISABLED_OneRoomDoesNotFillTheShare*"),
    ("gateway_test", "EarlyMoments.DISABLED_EditsGoOnHoweverManyThereAre"),
    ("gateway_test", "EarlyMoments.DISABLED_AMarkOfOneHoldThatLosesEveryCopy*"),
    ("recorder_test", "Bin.DISABLED_NewMarksFillTheShareThoughItHasOnlyLastCopies*"),
    ("uplink_test", "TightDisks.DISABLED_GetAnEndedRoomsStepsWithNoGateway"),
    ("uplink_test", "FirstBase.DISABLED_ThatIsMadeForAReaderCanBeFetchedAfterManyOthers"),
    ("ledger_test", "ForgottenPurge.DISABLED_DoesNotComeBackFromAnOldDisk"),
    ("recorder_test", "Scrub.DISABLED_ReadsALargeDiskWithinAMinute"),
    ("gateway_test", "UntimedMarks.DISABLED_AreNotRenewedByACopyThatTheirRoomSendsLate"),
    ("simulation_test", "Flood.DISABLED_IsAnswered*"),
    ("simulation_test", "Flood.DISABLED_FillsTheShares*"),
    ("capture_test", "Capture.DISABLED_AShortLivedWriteThatHasNoMarkIsHashedOrNoticed"),
])
def test_in_cpp(program, test):
    run(BIN / program, "--gtest_also_run_disabled_tests", f"--gtest_filter={test}", env=None)
