# Statics and anonymous unions were paired by their order or a bare name
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A false "Differs" for a patch that swaps two uses of a macro with a static, that removes `timer` from one function and adds it to another, or that adds an anonymous union before another.

**Cause.** Each pairing was a guess, and nothing marked it as one.

**Fix.** An anonymous union goes by its members. A global that is paired by order, or whose function, scope or file has changed, is a guess if the patch changes a function that uses it. The hand-over is then tested from step 0 or in a new room, as for a guessed type, and a difference in that global alone is `inconclusive`. Refusing the hand-over would have cost every late patch of a function that uses such a macro twice.

**Cost.** Those patches are played once more. On a late mark they are `inconclusive` if a new room's first minute does not write the global before the patch differs there.

**Test.** `tests/e2e/patch/test_counterparts.py::test_statics_of_one_name_that_change_places_are_no_difference`, `test_a_new_static_does_not_get_the_value_of_another_functions` and `test_an_anonymous_union_goes_by_its_members`, seen to fail without the fix.
