# A pointer to a deleted object made a harmless patch differ
Kind: wrong answers. State: fixed.

**Found by** a model reviewer, in stock Godot, whose `tex_cache` outlives its target.

**How it showed.** "Differs" at step 0, in `cache.root.color`. That memory held a function's address by then, and the patch had moved the function.
Trying its neighbours gave the same for a heap address read as numbers, for a patch that reorders the struct which has the memory now, and for a value that `--ignore` names.

**Cause.** A plain pointer's type is trusted. Nothing in a world says that a block was freed and given out again.

**Fix.** Three signs of a wrong type now count.

| Sign | Result |
|---|---|
| Unequal numbers or texts lie in a word that is an address in both worlds | They are compared as addresses, and a difference there is a doubt. The Godot case is `equivalent` |
| Two parts read the same bytes by unrelated types, and one is held by a plain pointer | Its difference is a doubt if the other finds none. If the patch reshapes either type where they overlap, so is any difference behind it |
| It reads the buffer of a string or a vector of numbers, which is equal in both worlds, and the patch reshapes its type or it is in another place in each world | Its difference is a doubt. A model tester found this later, and 0.3.0 has it too |

Structs that start with the same field count as related, since C casts those to one another. An object with virtual functions says itself what it is.

**Not chosen.** To doubt all that plain pointers lead to would leave C games with no "Differs". A count of each block's uses would settle it, but a pointer would have to carry that count.

**Cost.** A patch that reshapes a struct which a stale pointer reads is `inconclusive`, even if it also changes a value behind it. `--ignore` that pointer.

**Test.** `tests/e2e/patch/test_stale_pointers.py`. Five of its cases were seen to fail without the fix, and so was the reduced server.
