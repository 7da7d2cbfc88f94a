# Characters that move into a string hide a change
Kind: wrong answers. State: fixed.

**Found by** a model tester, as moved-chars-to-string-equivalent.

**How it showed.** "Equivalent" for a patch that moved each unit's `vector<char> tag` into the world's `vector<string> tag`, and stored another letter.

**Cause.** `may_hold_the_same` said that numbers never become strings, and a `char` is a number. So the move raised no doubt.

**Fix.** A byte may be kept in any string, and a wider number in a string whose characters have its size. Such a move is now a doubt.

**Cost.** A patch that removes such a field and adds an unrelated string of the same name is `inconclusive`, until the old field is given to `--ignore`.

**What is left.** Any other number that a patch turns into text as it moves it is still only listed as not compared.

**Test.** `tests/e2e/patch/test_uncompared_state.py::test_characters_that_move_into_a_string_are_a_doubt`.
