# An unrelated older crash kept `bisect` from naming a commit
Kind: regression, never released. State: fixed.

**Found by** a model tester (`bisect-other-crash-hides-culprit`).

**How it showed.** The mark was a segfault. An older commit had a trap that only nudged inputs reach, and both commits were listed.

**Cause.** [The search for an older bug](bisect-blames-tuning.md) took any stop for the marked one.

**Fix.** The stop must be of the same kind, with the same signal or message.

**Cost.** Two crashes by one signal are still listed together.

**Test.** `test_an_older_crash_counts_only_if_it_is_of_that_kind` in `tests/e2e/patch/test_bisect.py`.
