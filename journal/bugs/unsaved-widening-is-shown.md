# A widening that was never acknowledged shows as its mark's window
Kind: verdict. State: fixed.

**Found by** a model's reading of the code.

**How it showed.** In a test, a widening reached one recorder. The mark was `short`, and its guaranteed steps took in the widening.

**Cause.** Only its maker knows whether a hold was acknowledged. To a gateway, one copy looks the same if the other two have been lost, or have yet to report.

**Fix.** None. To leave out a widening with too few copies would hide one that was acknowledged, just when it has lost a holder, and that is worse. The steps that are shown do re-run. Repair completes the widening unless its maker withdraws it.

**Cost.** None.

**Test.** `Changes.DISABLED_AWideningIsNotShownBeforeItIsSaved`, then expected to fail.

**Later.** [The ledger](../changes-in-the-ledger.md) settled the rest: a widening is shown once it is saved. The test is now `Changes.AWideningIsNotShownBeforeItIsSaved`.
