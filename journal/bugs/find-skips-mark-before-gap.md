# `find --to` skipped its mark if a gap came after it
Kind: verdict. State: fixed.

**Found by** a model tester, on e554561 too.

**How it showed.** A check failed in step 90 of a mark's window, and the log had a gap at step 200. `find MARK --to 1500` said that it passed in steps 210 to 1500, and exited with 0.

**Cause.** `find` adds as much of the ten minutes before as can be re-run, by asking for the last stretch with no gap. That could start after the steps that were asked for.

**Fix.** The start only ever moves back, so the gap is refused as `rerun` refuses it.

**Cost.** None.

**Test.** `tests/e2e/record/test_log.py::test_find_does_not_skip_its_mark_for_a_later_gap`, seen to fail without the fix.
