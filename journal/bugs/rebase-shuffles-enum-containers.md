# A rebase does not move the elements of a container that an enum indexes
Kind: wrong answer. State: open.

**Found by** a model tester (`rebase-shuffles-enum-containers`). Another model wrote its test.

**How it showed.** An enumerator was inserted, and `ammo[kBow]` of a `vector<int>` became 1 where 8 was due. The tester also saw wrong values in a vector of structs, a `bitset`, an array in an `optional` and an array with room to spare. `rebase` exited 0.

**Cause.** [The earlier fix](rebase-shuffles-enum-array.md), in `src/state/hand_over/enum_arrays.cpp`, covers only plain arrays of the enum's length.

**Fix.** None was tried. The first try would be to give these containers the same rule: move the elements where the order is shown, and refuse where it is not.

**Test.** Expected to fail, in `tests/e2e/patch/test_open_rebases.py`: `test_a_vector_moves_with_the_enum_that_indexes_it`.
