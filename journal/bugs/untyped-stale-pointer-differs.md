# An untyped pointer to freed memory made a harmless patch differ
Kind: wrong answers. State: fixed.

**Found by** an unused `Vector<int>` in Godot's `move_and_slide`.

**How it showed.** "Differs" in step 21, in ENet's `host.buffers[3].data`. That is a `void*` to a command which has been sent and freed.

**Cause.** The patch's heap had given that memory to another command, which the comparer had paired with another block. A pointer with no type suits any block, so this looked like a pointer to something else.
It is written in each step, so the rule for pointers that have not changed did not apply.

**Fix.** An untyped plain pointer that leads to freed memory in either world is a doubt.

**Test.** `tests/e2e/patch/test_stale_pointers.py`, which was seen to fail without the fix.
