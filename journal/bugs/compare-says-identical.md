# The web page said "identical" where the command said "Differs"
Kind: verdict. State: fixed.

**Found by** a model tester, in Chromium.

**How it showed.** For a patch that acts before the window, the page said that nothing changed. With a patch that acts in the aftermath it said "differs", and the command that it offered said "No difference".

**Cause.** The page always named the steps that it was showing. A worker takes that for the user's choice, and so tried no earlier step. Those steps also had the aftermath.

**Fix.** A comparison names no steps, as the command does, and then shows those around the first difference. Only "Earlier" and "Later" choose steps, and the offered command then has them too. Untried steps are listed. `test_a_fix_of_an_earlier_cause_is_found_from_an_early_mark` no longer needs its click on "Earlier".

**Cost.** The page waits for the same plays from step 0 as the command.

**Test.** `tests/e2e/web/test_web_truth.py::test_a_comparison_has_the_commands_verdict` and `test_a_comparison_leaves_out_the_aftermath_as_the_command_does`, seen to fail without the fix.
