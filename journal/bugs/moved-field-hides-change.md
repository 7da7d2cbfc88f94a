# Moving a field hid a change to it
Kind: verdict. State: partly fixed.

**Found by** a model tester, as a lead of the graft's cases.

**How it showed.** A patch moved `hp` into an inner struct or a global, and also gave it another value. The verdict was "Equivalent", with two lines of "Not compared".
A rebase lost such a field's value.

**Cause.** Fields were paired only within one struct, and globals only with globals.

**Fix.** What only one build has is paired by its last name: within a struct and its inner structs, and among the root and the globals (`moved_variables.cpp`).
A difference in such a pair is a doubt that names the step. A rebase carries plain values within a struct over.
The first try also paired the `x` of a removed vector with that of an unrelated new one, as a model tester showed (unrelated-fields-paired). Now one of the two must itself be new or gone.

**Cost.** Such a patch is `inconclusive`, and not "Differs". So is one that removes a field and adds an unrelated namesake nearby.

**What is left.** A field that moves behind a pointer or into a container, or that is also renamed, is still only listed as not compared. Nothing says which object it went to.
To doubt every patch that both removes and adds state would refuse harmless ones that are answered rightly.

**Test.** `test_a_field_that_moves_is_still_compared` in `tests/e2e/patch/test_uncompared_state.py`. The one for a pointer is expected to fail.
