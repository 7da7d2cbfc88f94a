# A release by age took a young mark whose room and holders still had slow clocks
Kind: loss. State: fixed.

**Found by** a model tester of the core, who saw `--newer-than` fooled once and reasoned to the mirror case. It was then shown with the real servers in simulated time.

**How it showed.** Of seven machines, a mark's room and its three holders were 40 days slow. So were two holders in another case, and the third was wiped before repair had copied its note. Both marks matched `--older-than 30d` within a minute.

**Cause.** A holder notes its own time only if it disagrees with the room. The mark's slow time was then compared with the right time of most machines.

**Fix.** If at least half of a mark's holders are behind the agreed time, its age is at most what their own calendars make it. One slow holder of three does not count, or one bad clock would stop the release of its old marks. So a slow room's young mark still seems old if no note of the right time is left and most of its holders have since been replaced by right ones. Nothing stored then tells it from an old mark, as in [the case where every clock was slow](every-calendar-slow.md).

**Cost.** An old mark on two slow machines is not released by age until they are put right.

**Test.** `Operations.AMarkIsNotOldIfItsRoomAndTheHoldersThatAreLeftHaveSlowCalendars`, seen to fail without the fix.

**Later.** [The ledger](../changes-in-the-ledger.md) settled the rest: ages come from ledger time. The test is now `Operations.AMarkIsNotOldOnceItsSlowHoldersHaveBeenReplaced`.
