# The thread that ends steps took work for waiting, and waiting for work
Kind: wrong answers. State: fixed.

**Found by** a model tester.

**How it showed.** A loop that runs until nothing changes ended steps inside a frame. `while (!ready)` at `-O0`, or under a mutex, hung the room (debug-spin-hangs, polling-loop-hangs).

**Cause.** A spin is guessed from the code, and let time pass after 4,032 rounds. That thread was never stopped in a loop with calls.

**Fix.** Its spin lets time pass only after 262,144 rounds in a row. It naps if two slices end with the same registers, stack and world. The first fix did not look at the world, and a second tester showed that it split a loop whose cursor is a global. Waiting for 2^27 calls first was tried next: a poll under a mutex then took seconds. A better guess from the code was dropped: the store that tells a sort from a poll of several flags may lie outside the loop.

**Cost.** A true spin of that thread on a sleeping one first runs those rounds, and a poll with calls reads the world twice. A poll that counts its tries is not found.

**Test.** `tests/e2e/servers/test_thread_hooks.py`.
