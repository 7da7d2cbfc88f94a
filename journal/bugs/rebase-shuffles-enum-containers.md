# A rebase does not move the elements of a container that an enum indexes
Kind: wrong answer. State: fixed.

**Found by** a model tester (`rebase-shuffles-enum-containers`). Another model wrote its test.

**How it showed.** An enumerator was inserted, and `ammo[kBow]` of a `vector<int>` became 1 where 8 was due. The tester also saw wrong values in a vector of structs, a `bitset`, an array in an `optional` and an array with room to spare. `rebase` exited 0.

**Cause.** [The earlier fix](rebase-shuffles-enum-array.md), in `src/state/hand_over/enum_arrays.cpp`, covers only plain arrays of the enum's length.

**Fix.** One rule for every list, in `src/state/hand_over/list_orders.cpp`. A vector that both builds' rooms show to grow with the enum gets the new length. A list of structs, or one with room to spare, moves if whole lists were seen to move. The bits `1 << value` count as one more numbering, which covers a `bitset` and a mask. Where the start is kept, [the build's own world](../own-world-in-a-rebase.md) is used in place of any such guess.

With the start gone, a list that only lost steps made or filled, and that is not of the enum's length in both builds, shows nothing. It stays as recorded, as [flags](rebase-keeps-old-values.md) do.

**Cost.** A vector of elements that own memory is refused if it must move.

**Test.** `test_a_vector_moves_with_the_enum_that_indexes_it` in `tests/e2e/patch/test_rebased_guesses.py`, and the cases with `WEAPONS` in `tests/e2e/patch/test_rebased_shapes.py`. An array in an `optional` passes there with and without the fix, so that part of the find was not reproduced.
