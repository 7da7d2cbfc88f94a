# A new field or global was handed the value of a removed one
Kind: verdict. State: fixed.

**Found by** a model tester, who held `rerun --build` to plain builds of the same source.

**How it showed.** A patch dropped `spawn_step` and added `stun_steps`. "Differs" named the first step after the
hand-over, with values that no room could have.

**Cause.** A new name in the place of an old one, with its type, was taken for a rename. Only a difference in that value
itself was doubted.

**Fix.** The hand-over is refused, for enumerators and a lambda's captures too, unless the two builds have the same
machine code. A rehearsal cannot settle it: two unrelated fields may agree for a room's first minute. At first any
renamed enumerator was refused. A model tester showed that this cost verdicts for nothing, so now some value must hold
it.

**Cost.** A patch that renames a field and also changes code starts from step 0, and on a mark after 20 minutes needs
`--from 0`.

**Test.** `tests/e2e/patch/test_guessed_types.py::test_a_new_variable_does_not_get_the_value_of_a_removed_one`, seen to
fail without the fix.
