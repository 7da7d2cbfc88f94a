# A change in a block that only an offset leads to could be missed
Kind: verdict. State: partly fixed.

**Found by** the project itself, which listed it as a limit. A model tester then showed it.

**How it showed.** "No difference", if a string, a `double` or padding held the address of that block too. Or if two
such blocks swap their contents in the step that makes them, once the heaps have parted.

**Cause.** Any word that looked like a pointer made a block count as reached, though the comparison does not follow such
a word. And new blocks with the same contents in other places pass for the same leaks.

**Fix.** Floats, padding and the text of a string no longer lead anywhere, for the hand-over too. The swap is open. Both
worlds then have the same set of blocks, and which is which is known only to the offset, which differs anyway or is
ignored. Doubting it would doubt every patch that allocates differently in a game that leaks.

**Cost.** None.

**Test.** `tests/e2e/test_compared_state.py::test_data_that_looks_like_an_address_does_not_hide_a_block`, seen to fail
without the fix. `test_blocks_behind_offsets_that_swap_contents_are_noticed` is expected to fail.
