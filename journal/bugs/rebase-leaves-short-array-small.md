# A rebase converts a short `new[]` array as one object
Kind: wrong answer. State: fixed.

**Found by** a model tester (`rebase-leaves-short-array-small`). Another model wrote its test.

**How it showed.** The element type of `new Foe[2]` grew, and the block did not. The game then read 48 from the next block as `foes[1].hp`, where the new build has 0. `rebase` exited 0.

**Cause.** `src/state/types/typed_world.cpp` takes a small block whose later elements are zeros for one object.

**Fix.** The new build's rooms show, for each pointer field, how many elements its block has. The converted block gets as many, if the old one had room for them. Where the start is kept, [the build's own world](../own-world-in-a-rebase.md) shows it too.

Giving every small block room for all that fit was rejected: a single object would then look like an array to `inspect` and to comparisons. With the start gone, an array that only lost steps made is still taken for one object, since it has the same bytes as one.

**Cost.** None.

**Test.** `test_a_short_array_whose_tail_is_zeros_grows_with_its_type` in `tests/e2e/patch/test_rebased_guesses.py`, and `short_array` in `tests/e2e/patch/test_rebased_shapes.py`.
