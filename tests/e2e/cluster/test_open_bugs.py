"""Runs the C++ tests of open bugs, which are disabled: GoogleTest cannot expect a failure."""
import pytest

from harness import BIN, run


@pytest.mark.xfail(strict=True, reason="docs/known-issues.md describes it")
@pytest.mark.parametrize("program, test", [
    ("gateway_test", "InterruptedRelease.DISABLED_StopsThemThoughTheOtherHoldersHaveRestarted"),
    ("gateway_test", "Operations.DISABLED_AMarkIsNotOldOnceItsSlowHoldersHaveBeenReplaced"),
    ("gateway_test", "FastCalendars.DISABLED_DoNotMakeItNewOnceTheirReadingHasComeTrue"),
    ("gateway_test", "OldDisks.DISABLED_TwoLetNoEditOverlookIt"),
    ("gateway_test", "OldDisks.DISABLED_NorDoesOneFromBeforeTheRevocation"),
    ("gateway_test", "Membership.DISABLED_ADrillsGatewayWithTheLiveSettingsReleasesNoLiveMark"),
    ("gateway_test", "Membership.DISABLED_ADrillsRecorderWithTheLiveSettingsTakesNoLiveMark"),
    ("gateway_test", "Membership.DISABLED_SoIsOneThatWasOffUntilItsDrainWasOver"),
    ("gateway_test", "FullShares.DISABLED_NorDoTheyDelayThat"),
    ("gateway_test", "OldDisks.DISABLED_NorIsOneThatWasReplacedLongBefore"),
    ("gateway_test", "Operations.DISABLED_AMarkIsNotOldIfItsOnlyReadingThatIsNotSlowIsFast"),
    ("gateway_test", "Membership.DISABLED_ADrainIsUndoneThoughMostMachinesAreDead"),
    ("gateway_test", "Changes.DISABLED_SoDoesOneOnRecordersThatAreTooOldToKnowOfClaims"),
    ("gateway_test", "OldDisks.DISABLED_OneDoesNotOpenAReleasedMark"),
    ("gateway_test", "Changes.DISABLED_InASplitAGatewayShowsNoOwnerThatHasBeenReplaced"),
    ("gateway_test", "PartialRegistrar.DISABLED_NorIfItNamesJustTheFirstWindowsHolders"),
    ("gateway_test", "Changes.DISABLED_AWideningIsNotShownBeforeItIsSaved"),
    ("recorder_test", "Scrub.DISABLED_ReadsALargeDiskWithinAMinute"),
    ("capture_test", "Capture.DISABLED_AShortLivedWriteThatHasNoMarkIsHashedOrNoticed"),
])
def test_in_cpp(program, test):
    run(BIN / program, "--gtest_also_run_disabled_tests", f"--gtest_filter={test}", env=None)
