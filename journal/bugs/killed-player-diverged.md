# A re-run that was killed or paused from outside was blamed on the game
Kind: verdict. State: fixed.

**Found by** four model testers, who sent SIGKILL to `tickrec player` as the kernel does when memory is short, or paused a worker
for ten minutes.

**How it showed.** A sound mark was `diverged` or `failed` for good, its build got a `nondeterministic` mark, the API kept showing
a crash, and `batch` failed an unchanged build.

**Cause.** Any end of the process was the game's crash, any 10 s of silence its hang, and a worker's ten minutes were counted on
the wall clock.

**Fix.** Repeating every stop would double the cost of each crash, and a kill for memory may well repeat in one step. So the
sender is found out instead (`src/rerun/process/interruption.hpp`). The player turns its own `raise` of such a signal into an exit code,
with the sandbox trapping SIGKILL, and a fault signal from another process into SIGTERM. A step's time counts only while the
process runs or sleeps. A failed system call of the player's own is no crash either. The re-run starts again, and the third time
it is an error that is never stored. A worker counts at most 30 s between two steps. Gateways take the words that earlier workers
stored for these cases as no proof, and offer those marks again. [What this missed](player-disturbed-at-its-start.md) was fixed later.

**Cost.** An endless loop on a busy machine is reported after 10 s of processor time, which may be much longer. A game that kills
itself is said to exit with code 137.

**Test.** `tests/e2e/cluster/test_interruptions.py`, seen to fail without the fix. Also
`WorkersTest.AProofThatTellsOfAKillOrAPauseIsMadeAgain` and `WorkTime.CountsStepsAndNotAPause`.
