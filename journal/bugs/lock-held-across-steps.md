# A mark did not re-run if the game held a mutex from one step to the next
Kind: re-run. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** F8 said "saved", and the re-run diverged in the step that locks.

**Cause.** glibc writes the thread's id into a mutex or a lock for writing, and that is in the world.

**Fix.** The world has one fixed id there. The real one is put in only for the length of each of glibc's calls, which run off the game's stack. To write the locks anew would have broken a game whose allowed threads share them.

**Cost.** Games must be rebuilt. Each use of a lock in the world takes one more lock and unlock, but for a plain mutex. At first that did too, and a model tester found that 50,000 pairs in a step then took 4.3 ms, against 1.6 ms in e554561. glibc never reads a plain mutex's owner while it is held, so the id is now just overwritten, and they take 1.7 ms. Each figure is the fastest of 60 steps.

**Test.** The first four cases of `tests/e2e/replay/test_library_state.py::test_a_mark_reruns`. The first two were seen to fail without the fix. A run that had the others did not end.
