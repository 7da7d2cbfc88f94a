# Open finds in the fixes of 0.3.0
Kind: lost data. State: open.

**Found by** model testers who were given the fixes to break. Each passed with its trigger left out, but for the last. No fix has been tried. Finds 2 and 3 have tests in `tests/e2e/cluster/test_open_finds.py`.

1. **bin-blocks-repair.** Worse than 0.2.0. With shares 47% full and `mark_share` 0.8, one of five recorders died, and 17 of 39 live marks stayed short. Repair may not purge the bin, and every bin is as full.
2. **lost-zone-refuses-verdicts.** Worse than 0.2.0. With no quorum, three silent recorders count as a gap in a mark's window, whatever their zones.
3. **older-backup-revives-cleared.** `recover` of an older backup sets a field that a newer one had cleared.
4. **backup-via-old-gateway-drops-revocations.** It exits 0, with no warning.
5. **saved-though-released.** `Store::advance` looks for a tombstone, and not in the bin.
6. **present-zero-refused, rebase-refused-for-a-position, lua-tidy-up-doubted.** Refusals of what 0.2.0 answered rightly.
7. **hidden-in-program, lib-and-module.** The second link has one name where the loader has two, and two copies where it has one.
8. **widenings-make-session-unreachable.** Seen twice, under load. `gather` unpacks every hold of a session, and its caller gives up after 2 s.
