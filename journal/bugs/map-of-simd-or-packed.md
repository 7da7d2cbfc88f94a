# The values of a map were read at the wrong place if they were packed or held a SIMD vector
Kind: verdict. State: fixed.

**Found by** a model tester, who held `rerun --build` to plain builds of the same source.

**How it showed.** "No difference" for a patch that changed such a value, and wrong numbers in `inspect` and in checks.

**Cause.** The pair and the node were laid out from a guessed alignment. Debug information does not say that a struct is
packed, and a vector type was given its element's alignment.

**Fix.** The real `std::pair` and the real node are looked up in the debug information, for lists too. The guess remains
only where no code makes such a node, and it now knows vectors and a member's `alignas`. A hand-over is refused if the
element's place in its node changes.

**Cost.** One search among the pairs and nodes for each container type.

**Test.** `tests/e2e/patch/test_compared_state.py::test_containers_of_aligned_and_packed_values_are_read_as_they_lie`, seen to
fail without the fix.
