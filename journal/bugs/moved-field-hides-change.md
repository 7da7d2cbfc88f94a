# Moving a field hid a change to it
Kind: verdict. State: partly fixed.

**Found by** a model tester, as a lead of the graft's cases.

**How it showed.** A patch moved `hp` into an inner struct or a global, and also gave it another value. The verdict was "Equivalent", with two lines of "Not compared".
A rebase lost such a field's value.

**Cause.** Fields were paired only within one struct, and globals only with globals.

**Fix.** What only one build has is paired by its last name: within a struct and its inner structs, and among the root and the globals (`moved_variables.cpp`), and behind a pointer of that struct (`moved_state.cpp`).
A variable that is gone, and that nothing has paired, is a doubt if the patch has a new one of its name anywhere else, as in a container.
A difference in such a pair is a doubt that names the step. A rebase carries plain values within a struct over.
The first try also paired the `x` of a removed vector with that of an unrelated new one, as a model tester showed (unrelated-fields-paired). Now one of the two must itself be new or gone.

Another model tester showed that one compared `hp` excused every other struct's (moved-namesake-hides-change). Each now needs a pair of its own.

**Cost.** Such a patch is `inconclusive`, and not "Differs". So is one that removes a field and adds an unrelated namesake. So is a harmless move into a container, until the old field is given to `--ignore`.

**What is left.** A field that moves and is also renamed is still only listed as not compared. No fix can tell that from a patch that removes one field and adds another:
the two builds' types are the same in both, and only the author knows whether the new field stands for the old. To doubt every patch that both removes and adds state would refuse harmless ones that are answered rightly.

**Test.** `test_a_field_that_moves_is_still_compared` and the tests after it, in `tests/e2e/patch/test_uncompared_state.py`. The one for a new name is expected to fail. The generated refactorings found the cases for a pointer and a container again.
