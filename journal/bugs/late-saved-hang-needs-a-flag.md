# A hang's mark that was saved after its step had finished did not re-run without `--step-timeout`
Kind: re-run. State: fixed.

**Found by** a model tester of the fixes for refused hangs.

**How it showed.** A full share refused the mark of a 12 s step, and it was saved later. `rerun` exited 2, where the same mark saved at once is identical.

**Cause.** A re-run knew a hang's own step only by its unfinished record, and the later try had stored the finished one.

**Fix.** It also knows it by the mark's origin and step. A first version changed only the re-run, and `prove` then said that the original does not fail. The report also said that the live room never finished the step, and now says that it had not. An import of such a mark has another origin, so it now notes that it was a hang. One that an older `tickrec` imported needs the flag, or a new import.

**Cost.** None.

**Test.** `tests/e2e/patch/test_stalled_steps.py::test_so_it_is_if_the_stalls_mark_was_refused_and_saved_later`, seen to fail without the fix, and at its import without the note.
