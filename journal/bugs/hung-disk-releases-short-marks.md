# With one disk hung, `release --state short` destroyed healthy marks
Kind: loss. State: fixed.

**Found by** a model tester of the core. e554561 never noticed a hung disk, so it did not have this.

**How it showed.** One of seven disks was frozen for 20 s, and the release took 10 of 10 marks. Also, a mark whose three disks all failed was `short`, which says that it re-runs.

**Cause.** A recorder whose disk fails still reports, so the release took it for heard, while the index no longer counted its copies. A mark's state counted such a copy as within reach, since repair may try it.

**Fix.** A release by missing copies takes nothing while a disk fails and has not been given up. A mark that only failing disks have is `unreachable`.

**Cost.** None.

**Test.** `Changes.ADiskThatHangsReleasesNoMarkAsShortOrUnreachable`, seen to fail without the fix.
