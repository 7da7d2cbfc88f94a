# Characters that move into a string hide a change
Kind: wrong answers. State: open.

**Found by** a model tester, as moved-chars-to-string-equivalent.

**How it showed.** "Equivalent" for a patch that moved each unit's `vector<char> tag` into the world's `vector<string> tag`, and stored another letter.

**Cause.** `may_hold_the_same` says that numbers never become strings, and a `char` is a number. So the move raises no doubt.

**Fix.** None was tried, for lack of time.

**Test.** `tests/e2e/patch/test_uncompared_state.py::test_characters_that_move_into_a_string_are_a_doubt`, which is expected to fail.
