# Work in an `OutsideWorld` scope reached the world through libc and libstdc++
Kind: re-run. State: fixed.

**Found by** a model tester, and `errno` by reading.

**How it showed.** F8 said saved, and the mark did not re-run, if a scope used `__pool_alloc`, set `stderr = stdout` in the live room alone, or left an `errno` that the game read afterwards.

**Cause.** The pool's free lists and the standard streams' pointers had been moved into the world, and a scope used the same ones. A scope and the step share one `errno`.

**Fix.** Scopes and other threads have a second set of free lists. A scope that points one standard stream at another changes it only for scopes. To change it for the whole process was tried first, and a later step that set or kept `stderr` then diverged. The next fix held only for a stream that was still its own as the scope began, and not in jobs. Now the step gets back the standard stream that it had chosen, later scopes get theirs, and a parallel loop counts as one scope. The outermost scope gives `errno` back as it found it.

A step that copied a stream which a scope had pointed at a log diverged too, though it re-ran in e554561. The log now counts, for the world, as the stream whose place it took, and the step's lines still reach it.

That left a scope that runs only live, and points a stream away from one of the world's files. To give the step its file back was tried, and later scopes then printed into the world. Nor may a step copy one stream to another if a scope gave both one log. Looking at the pointers cannot cure that: the step's `stderr = stdout` changes nothing live, and does in a re-run that lacks the log. Likewise a step that puts its saved `stderr` back seems to copy `stdout`, if a scope has moved that log there meanwhile. That re-ran before logs were counted. The count was kept, since of a model tester's 200 random orders 45 diverged without it, and 6 with it. Steps would have to see only stand-ins, which would also let them keep such a pointer. That was rejected on reading, since a logger's own threads close and assign the same variables, and a stand-in that they read during a step would lead elsewhere after it.

The cause was that the world said which console each stream is, which a scope can change. Now the world only knows whether a step has pointed a stream at one of its own files, and no scope can change that for steps. The rest is logged, as `std::cout`'s format is, so the counting of logs is gone. A world that keeps a log's pointer points outside itself, which the rules forbid.

**Cost.** A game cannot read a scope's `errno` after that scope, and a scope's `stderr = stdout` does not move what a step prints. Nor does a job's.

**Test.** `tests/e2e/replay/test_library_state.py::test_a_scope_leaves_it_alone` and `test_nor_does_the_world_whatever_they_were_before`, seen to fail without the fix, as was `test_a_scope_keeps_its_own_log_whatever_the_step_chose`, and `test_a_step_prints_to_the_log_that_it_copied`.
