# Full shares raised no alert
Kind: other promise. State: fixed.

**Found by** a model tester.

**How it showed.** In `share-alert-stays-quiet`, three shares were 90% full and a fourth recorder awaited admission. F8 was refused, and `MarkShareFilling` was not pending.

**Cause.** A gateway's metrics counted the shares of recorders that were waiting, fenced or dead.

**Fix.** Both the share and the held bytes are 0 for a recorder that is not up.

**Cost.** None.

**Test.** `test_a_recorder_that_is_not_up_adds_no_share`.
