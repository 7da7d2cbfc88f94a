# F8 said "saved" of a mark that had been released meanwhile
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** In `saved-though-released`, a press waited for its third recorder, and someone released the mark. The answer was "saved", and the mark could not be re-run.

**Cause.** A recorder answered only for a purge, and not for its bin.

**Fix.** A holder says whether the mark is in its bin. The last holder may not have heard yet, so a press whose copies were over half a second apart asks all again. It is then refused as `released`. Answering `ENDED` was rejected: the maker would withdraw the hold, and the release could not be undone.

**Cost.** One more round of calls for a slow press. A mark that is restored after such an answer has only its window.

**Test.** `Bin.AMakerHearsOfAReleaseThatCameBeforeTheLastCopy`.
