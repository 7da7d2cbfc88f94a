# A patch that added a string field changed what a stale index read
Kind: verdict. State: fixed.

**Found by** a model tester. [An earlier fix](crash-fixed-by-the-hand-over.md) caused it.

**How it showed.** A game read a vector's spare element. A patch that only added a `std::string` to the element "Differs", or was "Proved"
if the read crashed. While fixing that, a patch that added `bool is_alive = true`, tested it and never cleared it was "Proved" too, if the vector was empty.

**Cause.** Spare elements were left as zeros if the new type needed constructing, while the control's were converted. And with no live
value nobody asks what a new field starts as, so it was zero.

**Fix.** Dead values are always converted, part by part, without any constructor that may allocate. A new field gets its first value if
that is known, and otherwise a made-up one: zero, or an empty string. The window is then played again with zeros, ones, large and negative numbers, as far as
the patch's first departure. If those differ, the patch starts from step 0 or is inconclusive.

Calling every such field new state was left out: most games have a vector that each step empties, and would lose their answers on late marks.

**Cost.** Four more plays of the window, for a patch that adds a field to a type of which the world holds only dead values.
[Some reads are still missed](made-up-field-of-a-dead-value.md).

**Test.** `test_a_dead_value_reads_the_same_if_only_its_type_changes` and `test_a_new_field_of_a_dead_value_fixes_no_crash_by_being_zero` in
`tests/e2e/patch/test_vanishing_crashes.py`, seen to fail without the fix.
