# A patch's counter outside the world started again in each interval
Kind: wrong answers. State: fixed.

**Found by** a model reviewer, while it listed what a confirmation by intervals must guard against.

**How it showed.** With `TICKREC_OUTSIDE static int calls; if (++calls == 30000) hp = 1;`, `--from 0` said `identical`. So it did for a count in a scope's own heap or in libc, and for a patch that reads the original's profiler.
With a new field too, the default said `equivalent` if the count ran out in the window.

**Cause.** A play changed processes at each checkpoint, and again at the window after a play from step 0. A new process has only the world.

**Fix.** `OutsideState` says whether a process may have kept anything else. The player watches the game's `TICKREC_OUTSIDE` globals. What a scope keeps cannot be watched, so it counts from the first step that enters one. Allowed imports and stray thread-locals always count.
Intervals end where there is such state. After a play from step 0 the first process plays on through the window beside a restored one, and the snapshot is used only if they agree.

| Also considered | Why not |
|---|---|
| Count any build that has such a global | The reference room has one that never changes, and would have lost its intervals |
| Watch the whole section | A server's runtime changes its own part in every step |
| Put those globals into the snapshot | A logger's `FILE*` would come back without its file |
| Play both builds from step 0 for a new field, in any game with a scope | Values would be compared in every step of the session, and no world cached |

**Cost.** A game that logs in a scope plays `--from 0` on one core. With a new field it plays the window twice more.

**Test.** `tests/e2e/patch/test_state_outside.py`. Seven of its nine cases were seen to fail without the fix, and the other two guard harmless patches.
