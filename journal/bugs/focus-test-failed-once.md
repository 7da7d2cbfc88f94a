# A test of the list's focus failed once under load
Kind: promise. State: partly fixed.

**Found by** a run of every test on a busy machine.

**How it showed.** The second row was given the focus, and the next call found it unselected.

**Cause.** Not traced. A page gets no focus events until it has the focus itself. And if the list's first search takes over 3 s, the first refresh draws the list again, which selects the first row.

**Fix.** The test waits until the page has the focus, and reads the row in the script that focuses it. The second drawing was only read in the code, and is unchanged.

**Cost.** None.

**Test.** `test_keys_act_on_the_row_that_has_the_focus_and_on_no_earlier_search` in `tests/e2e/web/test_web_truth.py`.
