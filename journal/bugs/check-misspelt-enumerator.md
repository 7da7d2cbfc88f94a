# A misspelt name of an enum's value is unequal in silence
Kind: verdict. State: partly fixed.

**Found by** a model tester, as a lead.

**How it showed.** `expect(w.goal ~= "Chsae")` passes whatever the goal is. So did `"Goal::Chase"`.

**Cause.** An enum reads as a text, and Lua finds two texts unequal.

**Fix.** A name with its scope is an error in the steps where C++ would find it equal, unless the step has read that text from the world; a model tester showed that two of the game's own strings were refused at first. Any other text stays unequal, since right checks compare with names that the enum lacks.
One check runs on both builds of a proof, and may name a value that only the patch has, such as `Phase3` beside `Phase2`; so nearness tells nothing either.
A check may also start `last` as "none", and a text does not say whether it came from an enum.

**Cost.** None.

**Test.** `tests/e2e/test_check_comparisons.py::test_a_comparison_that_cannot_be_made_is_an_error`. The scoped name was seen to fail without the fix, and the misspelling is expected to fail.
