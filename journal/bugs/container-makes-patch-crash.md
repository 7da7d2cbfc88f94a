# A harmless patch was "Crashed" in a container
Kind: wrong verdict. State: fixed.

**Found by** a model tester, under `packaging/seccomp.json`.

**How it showed.** A patch opened a socket in an `OutsideWorld` scope, and asserted that it had one. The verdict was "Crashed", though only the re-run's sandbox refuses sockets.

**Cause.** The parent notes each refusal with its step, which it read with `process_vm_readv`. The profile forbids that, and the failure was ignored. `blame` ignored it too, and took zeros for a Lua stack.

**Fix.** One reader of a child's memory, through `/proc`, which throws if it may not read. And each way in which a refusal could go unnoticed is closed:

| The container | Now |
|---|---|
| Forbids reading the child's memory at all | The refusal counts for every step |
| Has a seccomp supervisor of its own, so that tickrec can have none | The sandbox traps those calls, and tells the parent itself |
| Allows no more threads | A stop after that is the machine's failure, and no verdict |

A thread past the sandbox's own 256 is now a noted refusal too.

**What it does not cover.** A thread that `RLIMIT_NPROC` refuses, or one that loses a race for the container's last process id.

**Test.** `tests/e2e/patch/test_confined_verdicts.py`.
