# After "Compare afresh", blame gave other writes, and a new global could not be read
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** "What wrote this?" gave the original's numbers, and not always the same answer. The global's own path said that the world points outside itself (M2 and M3 of the page's finds).

**Cause.** A graft's new globals lie outside the world. Blame plays a step again from a snapshot, which lacked them, so they started afresh a second time. Views never fetched them.

**Fix.** A patched build that is shown sends that memory with each step. Its snapshots keep it, and a replay from one writes it back.

**Cost.** That memory is copied at each step that is shown. For a new global itself, blame gives the step and both values, but no line.

**Test.** `tests/e2e/web/test_web_present.py::test_a_comparison_made_afresh_shows_its_own_writes_and_fits_any_window`.
