# A harmless patch differs by a line's number, a lone `#define` or an address
Kind: verdict. State: open.

**Found by** model testers, as K24.

**How it showed.** "Differs" for a patch that moves a `__LINE__` that the world keeps, renumbers one `#define`, or allocates otherwise in a game that sorts by address.

**Cause.** Each changes a stored value, and plain builds of the first two differ in the same step.

**Why there is no fix.** For each, a patch that is meant to differ leaves the very same worlds.

- `#define RUN 2` made 20, with `pace = RUN`, is a renumbering if `pace` is a state, and a tuning if it is a speed. The sources are the same text.
- `line = __LINE__` is harmless in a log, and a real change in `srand(__LINE__)` or an id that is saved. The window need not read it.
- A game that sorts by address does act in another order, and its players see that.

"Equivalent" would thus be wrong for the twin. `inconclusive` for every changed `#define` would refuse the commonest patch of all, which is answered rightly. The report gives both
values, and `--ignore` leaves the field out. Nobody else has checked this argument since [the second reading](../second-reading-of-verdicts.md), which agreed.

**Test.** `tests/e2e/patch/test_unmeant_differences.py`, expected to fail.
