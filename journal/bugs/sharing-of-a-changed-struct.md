# New sharing was not seen if the patch also changed the shared struct
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A patch widens `Inventory::ammo`, and gives a new player the first one's `shared_ptr<Inventory>` in place of a copy. The verdict was "No difference", or named the later step in which one of them fired.

**Cause.** A pointer into raw memory, such as a pool, may be anywhere in it. Places were known only by the original's offsets, so all of a changed struct counted as raw memory in the patched world.
A struct that starts with an array of characters did too, changed or not.

**Fix.** `Match::is_declared_in_patch` finds the place by the patch's offsets, and stops at a value of the pointer's own type. A new field still counts as raw memory: the patch may keep there what the original allocated.
The first version turned `inconclusive` into "Differs" where a stale pointer met a resized struct in a reused block. A plain pointer that has not changed, or that leads to freed memory, now shows no sharing of a changed struct.

**Cost.** None measured. The 90 everyday patches have 88 right answers and 2 refusals, before and after.

**Test.** `tests/e2e/patch/test_sharing.py`, whose nine cases of sharing were seen to fail without the fix. Its test of a stale pointer has a game that the first version was seen to get wrong.
