# A game that breaks the rules on outside state is told "saved", and its mark never re-runs
Kind: re-run. State: open.

**Found by** the model that wrote the obstacles.

**How it showed.** The world depends on a `TICKREC_OUTSIDE` global, or keeps a pointer to memory outside it. The same holds for racing jobs, approximate maths, an exception through libc, and the constructors of an engine that owns its memory.

**Cause.** A room cannot see these at no cost to its steps. The doctor and a worker's proof find them afterwards.

**Fix.** The standard streams' part is [fixed](std-locale-state.md). For the rest, a room would have to follow every value or re-run the mark before it answers. A search of the world for outside addresses would accuse harmless numbers and padding. Not tried.

**Cost.** None.

**Test.** `tests/e2e/test_outside_state.py::test_a_mark_that_is_called_saved_reruns`, expected to fail.
