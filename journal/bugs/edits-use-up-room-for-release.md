# Edits used up the room that a full disk kept for releases
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** In `edits-use-up-room-for-release`, another program kept one of three disks full. After about 270 edits that keeper stopped voting, and no release worked.

**Cause.** A keeper allocates one file ahead for releases, but any entry could use it.

**Fix.** A keeper says when it is in its last file. If every quorum needs such a one, edits and enrolments are refused with that reason, and entries that would only note the time are left out.
Reusing the oldest file in place was tried first, for those entries. It failed its test: a compacted file is full of live rows, which would take the whole reserve to move.

**Cost.** Edits stop one file sooner. A restart meanwhile sets ledger time back by more, so the bin lasts longer. The file is finite, so many releases that free nothing on that disk can still fill it.

**Test.** `Keepers.OneWhoseDiskIsKeptFullHasRoomForARelease`.
