# A holder that is restored from a backup opens a released mark
Kind: access. State: fixed.

**Found by** a model tester's record check.

**How it showed.** After a release, all three holders and the gateways stopped. One holder came back with a folder of before the release, and the mark re-ran.

**Cause.** The release was on those three alone. The one that answers has lost it, and fewer than three machines are silent.

**Fix.** None was tried. To doubt every restarted holder would refuse a held mark whenever one holder restarts while two are down, and then its re-run is promised.

**Cost.** None.

**Test.** `OldDisks.DISABLED_OneDoesNotOpenAReleasedMark` was then expected to fail.

**Later.** [The ledger](../changes-in-the-ledger.md) settled the rest: a re-run asks it, or says that it could not. The test is now `OldDisks.DoNotOpenAReleasedMark`.
