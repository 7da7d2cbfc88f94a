# `blame --all` left out writes before the window
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A value changed in steps 100, 900 and 1600, and only the last was listed.

**Cause.** It looked further back only if it had found no write.

**Fix.** It goes back unless it has reached its limit, and prints the steps that it searched.

**Cost.** It plays up to ten more minutes.

**Test.** `test_all_writes_include_those_before_the_window` in `tests/e2e/replay/test_blame.py`.
