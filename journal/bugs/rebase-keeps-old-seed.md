# A rebase kept the old seed of an engine's constructors
Kind: regression, never released. State: fixed.

**Found by** a model tester (`rebase-keeps-old-seed`).

**How it showed.** A build had `srand(43)` for `srand(42)` in a global's constructor. The rebase said that it had the live room's messages.

**Cause.** A re-run takes the room's dice and reports that its own differ. The play from step 0 did not look at that report.

**Fix.** The world of such a play is refused.

**Cost.** An engine whose seed has an address in it is refused that world too.

**Test.** `test_a_rebase_needs_the_seed_that_the_rooms_constructors_gave` in `tests/e2e/replay/test_engines_answers.py`.
