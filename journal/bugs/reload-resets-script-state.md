# A reload that reset a script's state was put down to the patch
Kind: verdict. State: fixed.

**Found by** a model tester, with the manual's own `reload` hook.

**How it showed.** A patch that only added a comment was proved, since running the script again reset a stuck `local`. Other
patches got a wrong first step.

**Cause.** Every Lua value that differed just after the reload was taken for a constant that the patch had edited.

**Fix.** A difference is an edit only if the same name has the same two values in the two builds' new rooms, which are opened
anyway. That covers numbers, texts, functions and the state of `math.random`. Anything else sends the patch to step 0. A control
that reloads the old script was the other option, but it would miss a patch that adds the reset itself.

**Cost.** A script whose top-level variables change in play is replayed from step 0, and is `inconclusive` on a late mark.

**Ended by** [swapping functions](../swapping-lua-functions.md), which replaced the reload and these guesses.

**Test.** Its cases are in `tests/e2e/patch/test_scripts.py`.
