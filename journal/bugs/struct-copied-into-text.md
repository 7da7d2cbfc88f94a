# A reshaped struct differs if its bytes are kept in a string or in wider numbers
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "Differs" for a patch that only removes or reorders fields of a struct that the game copies with `memcpy` into a `std::string` or a `uint64_t[]`.

**Cause.** Those are compared as the text and the numbers that they are declared to be, and do differ. Only bytes, such as a `vector<char>`, are suspected of holding a changed type.

**Fix.** To suspect every string would make right answers `inconclusive` for any patch that also changes a small struct. So the two strings must show it: from their start they are equal values of one changed struct, each in its build's shape,
and then zeros, and either their lengths have changed with the struct or a field that is not zero has moved. Bytes that cannot be read as that struct are none of it; at first they made the comparison give up, as a model tester showed with a `string_view`. Such a difference is `inconclusive`. If the test in a new room meets one, the hand-over is not trusted either.

It is open for a string that holds other things too, and for one that a late mark's room first fills after a minute. So it is for numbers, where that sign is too weak: a count that a patch moves to the next element looks just like two swapped fields.

**Cost.** A late patch that reshapes a struct is `inconclusive` if a new room keeps one in a string, even if the window never reads that.

**Test.** `test_a_struct_that_is_copied_into_another_type_is_no_difference` and the test after it, in `tests/e2e/patch/test_raw_storage.py`, seen to fail without the fix. The case of numbers is expected to fail. The last two tests guard the other side.

**Closed** by [verdicts from exact evidence](../verdicts-by-graft.md). The answer that was left is true of what is stored, and its test now asserts it.
