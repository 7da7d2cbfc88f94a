# A dead word of Lua's hides a change to a block that no plain pointer leads to
Kind: wrong answers. State: open.

**Found by** a model, while writing a test that needed a doubt. 0.3.0 has it too.

**How it showed.** "Equivalent" for a patch that stored another number in a block which the game knows only by a scrambled pointer. With another script the same patch was `inconclusive`, as it should be.

**Cause.** Blocks that the walk does not come to are compared only if no pointer leads to them. `Reachability` takes any word of memory that the walk knows for a pointer, and so also a dead slot of a Lua stack.
The block then counts as reached, and nothing compares it. The test plants such a word. In the first case the word was not found, so that it was of this kind is an inference.

**Fix.** None yet. A word in one of Lua's own blocks should lead only to another of those, or to a userdata, since the walk follows every live light userdata itself.
That needs the list of Lua's blocks in each step in which a block is at stake, which `SwapComparison` avoids for its cost. Time it on Brawl, and count the answers of the generated Lua games.

**Test.** The last in `tests/e2e/patch/test_open_verdicts.py`, which is expected to fail.
