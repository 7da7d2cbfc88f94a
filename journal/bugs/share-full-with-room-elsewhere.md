# A press is refused as "share full" while the shares are under 80% full in all
Kind: promise. State: open.

**Found by** a model, in an audit.

**How it showed.** In an audit, 8 of 426 refusals came at 79%, when only two machines had room.

**Cause.** A mark needs room on three machines. Balancing makes that only from shares over 90% full, so a mark that is larger than
what the others have left is refused for good.

**Fix.** `status` now warns when too few machines are under 80%, which covers the audit's case but does not save the press. Moving
marks on demand, for the size that was refused, was not tried yet.

**Cost.** None.

**Test.** `tests/e2e/test_repair_limits.py::test_a_large_mark_is_saved_while_most_of_the_shares_are_empty` is expected to fail.
