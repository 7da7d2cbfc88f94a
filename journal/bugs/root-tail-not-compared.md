# What follows a C game's root in its block was neither compared nor handed over
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "No difference" for a patch that changes every player of `struct World { ...; Player players[]; }`, or of a larger struct whose first member is the described root.
A patch that only swapped two fields of `Player` was said to differ.

**Cause.** The comparison and the hand-over both took the root for one value of its type. Only what a pointer leads to had the rest of its block looked at.

**Fix.** The rest of the root's block is compared as that of any pointer's target is. A hand-over rebuilds the root's flexible array where it lies, and refuses if that would have to move.
Any other rest is untyped memory. An untyped array would have been less code, but would have refused every patch that changes a type.

**Cost.** A patch that changes a type starts from step 0 if an untyped rest of the root's block may hold one.

**Test.** `tests/e2e/patch/test_root_tails.py`, seen to fail without the fix.
