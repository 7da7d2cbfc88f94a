# A misspelt name of an enum's value is unequal in silence
Kind: verdict. State: fixed.

**Found by** a model tester, as a lead.

**How it showed.** `expect(w.goal ~= "Chsae")` passes whatever the goal is. So did `"Goal::Chase"`.

**Cause.** An enum reads as a text, and Lua finds two texts unequal.

**Fix.** A name with its scope is an error in the steps where C++ would find it equal, unless the step has read that text from the world; a model tester showed that two of the game's own strings were refused at first. In such a step nothing tells the enum's name from a text of the game's, so the scoped name is unequal there. So is a slip for the name: another case, other underscores or `k`, or two letters swapped or one added or dropped inside it. The check must have the text only beside `==` or `~=`, and nowhere the right name, and neither may be a text of the game's.

Any other text stays unequal, since right checks compare with names that the enum lacks. One check runs on both builds of a proof, and may name a value that only the patch has, such as `Phase3` beside `Phase2`,
or both names of one that the patch renames. It may also start `last` as "none" beside an enum's `None`. Nothing in the check or the build that it runs on tells those from a mistake.

**Cost.** A check needs `rawequal` for a value that only another build has, if its name is such a slip for one that this build has, as `Flight` is for `Fight`.

**Ended by** [typed values](../typed-values-in-checks.md), which replaced that fix. An enum knows its names, so any other text is an error, and `.name` serves for another build's.

**Test.** `tests/e2e/checks/test_check_comparisons.py::test_a_comparison_that_cannot_be_made_is_an_error`.
