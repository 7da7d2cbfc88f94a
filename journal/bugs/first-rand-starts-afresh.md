# A patch's first `rand()` started afresh in a graft
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A patch brought the first call of `rand()`. The verdict was "No difference", though a room of the patch differed in the window.

**Cause.** The generator's state was excused as a global of the runtime's.

**Fix.** It is a new global like any other, and needs `--afresh`.

**Cost.** Such a patch plays from step 0.

**Test.** `test_a_first_rand_has_its_past` in `tests/e2e/patch/test_stale_world.py`.
