# A function or a class that took an unlinked one's address passed for it
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "No difference" for `on_hit = flee` in place of `patrol`, or `new Junk` for `new Gold`, when the linker dropped the old one and put the new one there. So it was for a constant table.

**Cause.** Equal pointers were alike if the symbol had no counterpart, which is how a mere rename passes.

**Fix.** They are alike only if the contents are too: the same code, or the same bytes and functions. Otherwise the verdict is `inconclusive`, as at any other address.

**Cost.** A patch that renames and edits a function that the world points to is inconclusive, even if it keeps its address.

**Test.** `tests/e2e/patch/test_lookalikes.py::test_what_takes_the_place_of_an_unlinked_symbol_is_not_that`, seen to fail without the fix.
