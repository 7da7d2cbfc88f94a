# A change in a block that only an offset leads to could be missed
Kind: verdict. State: fixed.

**Found by** the project itself, which listed it as a limit. A model tester then showed it.

**How it showed.** "No difference", if a string, a `double` or padding held the address of that block too. Or if two
such blocks swap their contents in the step that makes them, once the heaps have parted.

**Cause.** Any word that looked like a pointer made a block count as reached, though the comparison does not follow such
a word. And new blocks with the same contents in other places pass for the same leaks.

**Fix.** Floats, padding and the text of a string no longer lead anywhere, for the hand-over too. A step's new blocks that match
as a set pass for leaks, since an offset to one would differ too. That fails in two ways, and in both they are now a doubt. The offset
may be ignored, so any `--ignore` ends the excuse. Or it is counted from something that moved with the block: so the numbers that the step
wrote are tried as offsets from where they lie, and from the start of the world, the heap and the root. At first every changed word
was tried, and a leak's own contents led to the next leak by chance. Never excusing leaks was the first design, and gave no verdict in any game that leaks.
An offset from another base, or in other units, is not recognised. Nothing in the two worlds then tells the blocks from leaks, and the
swap shows only once the game reads them.

**Cost.** With `--ignore`, a game that leaks may need `--ignore '(unreached)'` too.

**Test.** `tests/e2e/patch/test_compared_state.py::test_data_that_looks_like_an_address_does_not_hide_a_block`, seen to fail
without the fix. So were `test_blocks_behind_offsets_that_swap_contents_are_noticed` and
`test_equal_offsets_from_other_places_lead_to_the_same_contents`, whose case `scaled` is expected to fail.

**Closed** by [verdicts from exact evidence](../verdicts-by-graft.md). Unreached blocks in other places are no longer taken for the same leaks.
