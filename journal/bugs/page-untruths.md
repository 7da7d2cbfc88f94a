# On the web page, unsent edits looked saved, keys acted on another mark, and small things were untrue
Kind: promise. State: fixed.

**Found by** a model tester, in Chromium.

**How it showed.** Edits to a paused gateway looked set. A key changed the first row while the second had the focus, and a second Enter opened a mark of the last search. Counts were never refreshed, a frozen gateway was "All is well", a released mark held "step 0, in 0 B", and an offered command failed.

**Cause.** Each was local.

**Fix.** An unsaved field is dashed, and leaving asks first. Focus selects its row, and no key acts while a new search is on its way. Counts and the open mark are refreshed, and the cluster's view has a deadline. A first difference lights its row at any depth. Links keep their path, history says "(absent)", and commands name a step that has a world.

**Cost.** An open mark is asked for every 3 s, where it was 20.

**Test.** `tests/e2e/web/test_web_truth.py::test_an_edit_looks_unsaved_until_it_is_saved`, `test_keys_act_on_the_row_that_has_the_focus_and_on_no_earlier_search`, `test_the_lists_count_follows_the_cluster` and `test_offered_commands_work_as_they_are`, seen to fail without the fix. The frozen gateway, the released mark's words, the lit row, the kept path and "(absent)" have no test of their own.
