# A release by age took a young mark whose holders' clocks were even slower than its room's
Kind: loss. State: fixed.

**Found by** a model tester of [an earlier fix](slow-holders-age-a-mark.md).

**How it showed.** The room was 40 days slow, and its holders ten minutes more.

**Cause.** By its holders' clocks the mark lay in the future, and such a reading was left out.

**Fix.** It counts as now.

**Cost.** None.

**Test.** `Operations.AMarkIsNotOldIfItsHoldersAreEvenSlowerThanItsRoom`, seen to fail without the fix.
