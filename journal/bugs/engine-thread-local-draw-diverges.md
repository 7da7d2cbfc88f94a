# An engine's `thread_local` static gets another random number when it is restored
Kind: re-run. State: open.

**Found by** a model tester.

**How it showed.** With `static thread_local const int salt = rand();` in an `OWN_MEMORY` engine, a saved mark diverged.

**Cause.** The runtime knows that an initialiser runs only by `__cxa_guard_acquire`. For a `thread_local` the compiler tests a flag inline, and calls nothing.

**Fix.** None was built: the draw cannot be told from any other that a step makes. To play every diverged engine from step 0 would re-run such a mark while its start is kept, but would also hide a `save` that leaves state out.
So the number is state, which `save` must write. The manual had promised more, and now says so.

**Test.** `test_a_thread_local_static_keeps_its_random_number` in `tests/e2e/replay/test_engines_answers.py`, expected to fail.
