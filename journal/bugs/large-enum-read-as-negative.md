# An enum of 2^63 or more read as a negative number
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** An `enum class Id : uint64_t` with its top bit set was negative in `inspect` and in checks. It was another table key than the same id read as a `uint64_t`, so a check passed on a world that broke it.

**Cause.** `decode_number` gave an unsigned value only for a plain unsigned integer.

**Fix.** Any value that no `int64_t` can hold is unsigned.

**Cost.** Such an enum has the limits of any large id: `table.concat` and most of `math` refuse it, which a model tester saw.

**Test.** `test_a_large_id_that_is_an_enum_is_positive` in `tests/e2e/checks/test_check_values.py`, seen to fail without the fix.
