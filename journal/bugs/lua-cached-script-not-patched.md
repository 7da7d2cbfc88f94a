# A script that the game kept as text was never patched
Kind: verdict. State: partly fixed.

**Found by** a model tester.

**How it showed.** The game loaded its own copy of a script again in the window. The verdict was "Equivalent".

**Cause.** A swap that found none of the script's functions counted as a success.

**Fix.** That is an obstacle if the world has the old text. A compiled copy, or a copy beside live functions, is not found, since many games keep a text that
they never load again. Only a play from step 0 shows those.

**Cost.** Such a patch plays from step 0.

**Test.** `test_a_kept_script_is_not_swapped` in `tests/e2e/patch/test_stale_world.py`.
