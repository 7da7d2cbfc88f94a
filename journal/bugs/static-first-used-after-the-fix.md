# A changed static was missed if it was first used at or after the first difference
Kind: verdict. State: partly fixed.

**Found by** a model tester, on e554561 too.

**How it showed.** A patch fixed a shield, and set a row of a function's `static const std::map` to 0. On a late mark it was "Proved" with the old table. `--from 0` said `still_fails`.

**Cause.** Statics were built again only in the steps in which the builds agree, since that test compares the two builds.

**Fix.** For a proof, a check or a patched world that is shown, the patch also plays the whole window twice, with its statics kept and built again. If one comes out otherwise, the original is tried in the same way.
A static that the original builds as it was is then the patch's doing, and so is a `const` table of plain data that the original does not reach. One that is state differs in both, and is let be.
Taking every `const` static for such a table refused true fixes, for a singleton's pointer, an id or a `std::regex`.
A model tester then showed state that the bug resets, which the original so builds as it was: it is doubted all the same.
To let be any that the original writes was tried and undone: a changed table was proved again if the game so much as read a missing key of it with `[]`.
A table's rows may have pointers to functions and `shared_ptr`s to `const`, and it may be in a struct.
A crash with the statics built again was dropped at first. It now counts if the original does not have it, and the patch does with only its constant tables built again, or only one static that the original builds as it was.
A model tester showed that one static which wants a reading, or whose state is needed, ended the play and so hid every other, also while the builds agree. The statics are now halved until each play gets through, or has one static.
Halving alone missed a table that another is built from, as the next tester showed. So the constant tables are tested together first, and all that got through at the end.

**Cost.** Two or four more plays of the window, if a static was built after step 0, and as many again for each halving: a tester's proof with 60 statics that read `getenv` went from 6 s to 29 s. A late mark is `inconclusive` for a `const` table, or a struct with one, that depends on when it is built and that only the patch reaches, and for a fix to a static that the bug resets. So it is, as a model tester showed, for a fix that adds another key to a static cache, and for an unchanged table that only the patch reaches and that cannot be built twice. Both look just like a changed table, and the excuse for the first gave false proofs.
A table that is built from another static's state is doubted too, and now also in a game whose `getenv` used to end the test.
A changed static is still missed there if it is also state, as one that is filled under a flag is, if its own initialiser takes a reading, which the log has not, if it is `thread_local`, which was not tried, if only the patch reaches it and it is no such table, or if only a proof's other plays do.

**Test.** `tests/e2e/patch/test_holders.py::test_a_static_that_is_first_used_after_the_fix_is_the_patchs_too`, seen to fail without the fix. So were `test_nor_is_one_that_is_not_const` and the three tests after it. The first one's last case is expected to fail, as are `test_a_changed_static_that_is_not_built_again_is_not_missed` and six cases of the last test in that file.

**Since the graft.** No static is built again. [The graft](../graft-by-linking-again.md) compares the initialiser's code in the two builds, and
a patch that may change one is played from step 0. That covers every case above, in `test_statics.py`.
