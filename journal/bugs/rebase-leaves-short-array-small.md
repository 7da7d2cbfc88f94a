# A rebase converts a short `new[]` array as one object
Kind: wrong answer. State: open.

**Found by** a model tester (`rebase-leaves-short-array-small`). Another model wrote its test.

**How it showed.** The element type of `new Foe[2]` grew, and the block did not. The game then read 48 from the next block as `foes[1].hp`, where the new build has 0. `rebase` exited 0.

**Cause.** `src/state/types/typed_world.cpp` takes a small block whose later elements are zeros for one object.

**Fix.** None was tried. The first try would be to convert as many elements as fit in the block, wherever it could hold more than one.

**Test.** Expected to fail, in `tests/e2e/patch/test_open_rebases.py`: `test_a_short_array_whose_tail_is_zeros_grows_with_its_type`.
