# Three regressions of the fixes to verdicts
Kind: wrong answers. State: fixed.

**Found by** a model tester (confirmation-blames-graft and renewed-ids-fail-true-fix), and by a test of `rebase`.

**How it showed.** A patch of dead code "Differs" if its function had stored a `source_location`. A true fix was `inconclusive` if players opened chests in the order of their ids. A converted server's stop was put down to `sysinfo`.

**Cause.** The confirmation trusted a difference in the grafted library, whose constants lie elsewhere. A rising id whose repeat does nothing was taken for a stamp. A refusal of `sysinfo` is harmless, but was noted.

**Fix.** Only the patch's own library can overturn the window. A number is a stamp only if the game also ignores an older one that it has never had. `sysinfo`, `mlock` and `shmget` are no longer noted.

A function that had kept an `exception_ptr` stayed `inconclusive` at first. The header of a thrown object has the unwinder's notes on the code that caught it, which any edit moves. Each throw writes them anew, so they are no longer compared.

**Cost.** A patch that differs before the window plays from step 0 twice.

**Test.** `tests/e2e/patch/test_earlier_steps.py`, `tests/e2e/checks/test_obligations.py` and `tests/e2e/servers/test_frames_and_rebases.py`.
