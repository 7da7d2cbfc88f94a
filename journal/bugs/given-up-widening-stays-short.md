# A mark stayed `short` after `recover` gave up its widening
Kind: promise. State: fixed.

**Found by** a model tester (given-up-widening-stays-short).

**How it showed.** `recover` said that the mark does without its lost widening. It was listed as `short` for ever, with a warning and an alert that nothing could end. With no gateway, a check on it was refused.

**Cause.** Only commands read the edit `lost_holds`, and only from a gateway.

**Fix.** A gateway leaves such a hold out of a mark's state while it has no copy. Neither it nor the ledger names it among the windows that a look-up must find.

**Cost.** A look-up of a widened mark reads the ledger twice. With neither a quorum nor a gateway, a check on that mark is still refused.

**Test.** The end of `test_a_recovered_mark_does_without_a_widening_that_is_lost` in `tests/e2e/cluster/test_backup.py`.
