# What a shortened array lost was not compared
Kind: verdict. State: fixed.

**Found by** a model tester, who held `rerun --build` to plain builds of the same source.

**How it showed.** `int bag[8]` became `bag[4]`, the fifth item was lost, and the verdict was "No difference".

**Cause.** Only the shorter length was compared.

**Fix.** A lost element is a difference, unless the lost elements are all alike, as spare ones are. The same slip was in
a block of up to 31 bytes more than one element, such as `new int[3]`: only its first element was compared or converted.

**Cost.** Spare slots that each have their own number now count as state, and need `--ignore`.

**Test.** `tests/e2e/patch/test_compared_state.py::test_what_a_shortened_array_loses_is_a_difference` and
`test_a_short_array_behind_a_plain_pointer_is_compared_whole`, seen to fail without the fix.
