# A check compared an atomic duration by its count
Kind: verdict. State: fixed.

**Found by** a model tester, who tried to break the fix of [durations](durations-compare-by-count.md).

**How it showed.** An atomic 2 s was at most 500 ms. So was a time point. A `reference_wrapper` or an `atomic_ref` equalled no number, and one
of a `bool` was always true.

**Cause.** An atomic was read by opening every wrapper down to the number, the duration too. The other two were read as structs.

**Fix.** An atomic reads as what it holds, and no further. The other two read as references. Optionals, references and plain time
points were right.

**Cost.** An atomic duration is no longer a Lua number: to print it or keep it for a later step, read `.__r`.

**Test.** `tests/e2e/checks/test_check_meanings.py::test_a_wrapped_value_keeps_its_meaning`, seen to fail without the fix.
