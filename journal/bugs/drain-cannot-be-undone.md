# One of three recorders that was given up could not be put back
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** In `drain-cannot-be-undone`, it came back with its disk, but `drain --undo` always failed with "the ledger needs recorders on 3 machines". F8 waited until a rebuild. 0.2.0 passed.

**Cause.** [Two keepers that a drain has left](two-keepers-both-go-back.md) confirm no read, and an undo began with one.

**Fix.** With such keepers the undo goes straight to the ledger, which judges it. Beside that, keepers that a leader of 0.2.0 had brought back to three would have made no idle entries, so their seats are now counted.

**Cost.** None.

**Test.** `Membership.OneOfThreeThatWasGivenUpIsPutBack`.
