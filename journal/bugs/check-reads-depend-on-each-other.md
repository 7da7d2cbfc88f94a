# What a check had read changed when it read the same place in another way
Kind: verdict. State: fixed.

**Found by** a model tester. The fix that lets [an object be a key](check-object-as-key.md) caused it.

**How it showed.** `tostring` of a pointer in a local gave the target's contents once the check had looped over the list that it points into, so a changed target passed.
A base class's field also read as the derived class's field of that name, once the check had read the derived object.

**Cause.** All the ways to a place shared one Lua object within a step, and each read changed it.

**Fix.** Each read makes its own object. Only a key is shared: every key in brackets already went through a function, which now gives the step's one object for that place.
`rawequal` compares places as before, and `next`, which the first version forgot, takes such a key. This replaces the search that [kept a union's members apart](check-confuses-union-members.md), and the error for a value that was read both by a pointer and by a reference. The first try ran out of memory in a loop of a million reads, since objects with finalisers outran the collector; it now starts sooner.

**Cost.** An allocation for each struct that a check reads: 9 million reads took 7.2 s, and 4.4 s before, on a busy machine. A field of a derived class without a vtable is always an error behind a pointer to its base; it used to work if the step had read the derived object first.
A key that `pairs` gives back cannot be read if it was a key as two members of a union.

**Test.** `tests/e2e/checks/test_check_places.py`. Its cases of the hidden field and the pointer's path were seen to fail without the fix.
