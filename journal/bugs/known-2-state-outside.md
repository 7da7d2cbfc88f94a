# A game that breaks the rules on outside state is told "saved", and its mark never re-runs
Kind: re-run. State: partly fixed.

**Found by** the model that wrote the obstacles.

**How it showed.** The world depends on a `TICKREC_OUTSIDE` global, or keeps a pointer to memory outside it. The same holds for racing jobs, approximate maths, an exception through libc, and the constructors of an engine that owns its memory.

**Cause.** A room cannot see these at no cost to its steps. The doctor and a worker's proof find them afterwards.

**Fix.** The standard streams' part is [fixed](std-locale-state.md). For the rest, F8 cannot know. Whether a mark re-runs depends on whether its window uses the outside state, not on whether the game has any. The test's two games keep such a pointer and such a global for good, and their later marks re-run exactly. A profiler reads its outside globals in every step, and jobs that race may happen to run in the re-run's order. So to refuse on sight would refuse marks that re-run today, and only following every value, or the re-run itself, tells them apart. That re-run is the worker's proof, which comes after the answer.

To log the outside globals and restore them fails for the same games that the manual invites: a logger's "started" flag would come back without its thread or its buffer.

So the proof, and `tickrec rerun`, now name the suspects of a divergence: each pointer that leaves the world, the `TICKREC_OUTSIDE` globals, and jobs.

F8 and the list [say what is known](../telling-what-is-verified.md). A second reader, also a model, found nothing more to try: the only general cure is to record the whole process, as rr does.

**Cost.** A divergence takes one more short replay to explain.

**Test.** In `tests/e2e/replay/test_outside_state.py`, `test_a_divergence_names_the_outside_state` and `test_a_window_that_does_not_use_the_outside_state_reruns`. The two after them are of what F8 says.

**What is still open.** Expected to fail, in `tests/e2e/replay/test_open_reruns.py`: `test_a_world_that_depends_on_state_outside_it_reruns`.
