# One damaged object of a widening cost a recovered mark its edits
Kind: lost data. State: fixed.

**Found by** a model tester (damaged-widening-costs-edits).

**How it showed.** `recover` put a mark's window back, and exited 3 over its widening. Its owner, status, ticket and check never came back, and nor did its aftermath.

**Cause.** The first hold that could not be put ended that mark's job.

**Fix.** A hold that fails is noted, and the others are tried. If the mark has any window, its edits and other holds follow, and the error is given at the end. Only silent recorders end the tries, since each would wait for them.

**Cost.** None.

**Test.** `test_a_damaged_widening_costs_a_mark_nothing_else` in `tests/e2e/cluster/test_backup.py`.
