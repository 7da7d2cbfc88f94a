# An engine's outside thread was inside its world
Kind: re-run. State: fixed.

**Found by** a model tester, as outside-thread-is-inside.

**How it showed.** A logger's thread, started in an `OutsideWorld` scope, drew from the world's `rand()`, and its file calls raced with the step's.

**Cause.** An engine may switch stacks and start threads, so every thread counted as inside while a step ran.

**Fix.** The runtime knows the thread that calls the engine, and those that the world's threads start in no scope. All others are outside, the server's too. Gates ask this, so it is a table and no `thread_local`. The engine must be built again.

**Cost.** A search of that table in each wrapped call of another thread.

**Test.** `test_engines_answers.py::test_a_thread_is_outside_the_world_if_it_started_in_a_scope`.
