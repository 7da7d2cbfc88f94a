# A release by filter took a mark whose last disk was only not mounted
Kind: loss. State: fixed.

**Found by** a model, following a tester's lead on [an earlier fix](loss-note-lets-filter-release.md). It was shown in the simulated cluster alone.

**How it showed.** A mark's three recorders started on empty folders, and the gateways restarted. A filter released the mark, and it was deleted from the disk that was then mounted again. A gateway that had not restarted kept it.

**Cause.** The new gateway knew the mark only by the note of its loss, and had heard every recorder that it knew of. The first guess was that a silent holder is forgotten after an hour, but a gateway never forgets one that has not reported to it.

**Fix.** A mark that is known only by its note matches no filter.

**Cost.** Such a mark is released only by its id.

**Test.** `LostCopies.OfWhichOneIsOnADiskThatWasNotMountedAreNotReleasedByAFilter`, seen to fail without the fix.
