# A check compared durations of different units by their counts
Kind: verdict. State: fixed.

**Found by** a model tester. The fix of [durations](check-atomic-is-always-true.md) caused it.

**How it showed.** 2 s was at most 500 ms.

**Cause.** Each operand became its count.

**Fix.** Two that are compared are brought to one unit. A calculation gives a plain number, whose unit is lost, so a check that
calculates with durations and uses more than one unit is an error.

**Cost.** Such a check must read the counts, and convert them itself.

**Test.** `tests/e2e/checks/test_check_meanings.py`, seen to fail without the fix.
