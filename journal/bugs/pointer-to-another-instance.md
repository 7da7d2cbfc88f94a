# A pointer to `fire<5>` passes for one to `fire<3>`
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "No difference" for a patch that stores `&fire<5>` in place of `&fire<3>`, if each build has only that instance and the window does not call it.

**Cause.** `Relocation::pair_renumbered_instances` pairs a template's only instances, since a macro may give it `__LINE__`, which any patch above it changes.

**Fix.** None was tried. The symbols do not say where the number came from, so without the pairing every patch above such a macro would be in doubt.
As it is, the patch counts as an edit of that function, which shows in the step whose call of it has another effect.

**Cost.** None.

**Test.** `test_a_pointer_to_another_instance_of_a_template_is_not_the_same` in `tests/e2e/patch/test_block_ends.py`, which is expected to fail.

**Closed** by [verdicts from exact evidence](../verdicts-by-graft.md). Two instances of a function template are no longer paired.
