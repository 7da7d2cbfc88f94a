# `diff` and `log` started a patch late
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** `diff MARK 999 1000 --build fixed.so` showed the bug, since the fix took over at step 999.

**Cause.** `diff` passed its first step on as the user's `--from`, and `log` and `debug` never asked `patch_start`.

**Fix.** All three ask it.

**Cost.** They play the patch from the window's start.

**Test.** `test_a_patch_plays_from_the_windows_start` in `tests/e2e/replay/test_whole_searches.py`.
