# Bytes after a C header were not all compared
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "No difference" for a patch that stores another value in `cells[3]` of `struct Row { size_t length; char cells[1]; }`, which was allocated with room for 56.

**Cause.** The block was taken for an array of `Row`, and what fell in the padding of those was skipped. A true flexible array lost its first bytes too, if they lay in its struct's padding.

**Fix.** A last `char[1]` of an unchanged struct is a flexible array, and such an array is compared from its own start. Nothing tells `(char*)(header + 1)` from an array, so the padding of every
array that is only inferred is compared too, and a difference there is `inconclusive`.

**Cost.** A harmless patch is `inconclusive` if it leaves other stale padding in an array behind a plain pointer.

**Test.** The first three tests of `tests/e2e/patch/test_block_ends.py`, seen to fail without the fix.
