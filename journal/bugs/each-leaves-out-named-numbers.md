# `each` left out the named numbers of a script's list
Kind: verdict. State: fixed.

**Found by** a model that read the manual.

**How it showed.** A script had `hp = {5, 5, boss = -1}`. A check that each is above 0 passed.

**Cause.** To leave out the `n` of `{10, 20, n = 2}`, `each` left out every named value beside a list, unless it was a table among tables.

**Fix.** It leaves out only what is shown to be no entry: the list's length, by both its name and its value, and a value of a type that no element has. Any other is an error that offers `pairs` and `ipairs`.
Giving such a value would fail a right check of `{10, 20, max = 0}`, so neither reading can be assumed.
A second model read the test of `each{10, 20, n = 2}`, and kept it: that `n` is what `table.pack` writes, so the test asserts no fault.

**Cost.** A check of a list of numbers with another named number has to say which it means.

**Test.** `test_each_does_not_pass_over_a_named_number_of_a_scripts_list` in `tests/e2e/checks/test_silent_passes.py`, and the rows with `each` above it.
