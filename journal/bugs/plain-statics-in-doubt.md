# A plain difference in a static was inconclusive
Kind: verdict. State: fixed.

**Found by** a model tester. The fix of [statics that go by their order](namesake-statics-and-unions.md) caused it.

**How it showed.** "Its name does not show that it is the same variable", for a patch in a copy of the source under another name, and for one
that changes what is added to the static of `score<1>`.

**Cause.** Any other file name counted as a move. Any number in a template's arguments counted as one that a macro may have given.

**Fix.** A file is only renamed if each build lacks the other's. Machine code cannot tell `score<1>` from `every<__COUNTER__>`, and Clang keeps no
macros. So the values decide: if both builds have the same instances, and no other pairing makes them equal, they differ whichever is which.

**Cost.** Such a difference is still `inconclusive` if the values only change places, or lie in a container. On a late mark the hand-over of such
statics is still a guess, which needs `--from 0` if a new room's first minute does not write them.

**Test.** `tests/e2e/patch/test_counterparts.py::test_a_static_keeps_its_meaning_when_its_file_is_renamed` and
`test_a_templates_static_with_a_new_value_is_a_difference`, seen to fail without the fix. The test after each guards the other side.
