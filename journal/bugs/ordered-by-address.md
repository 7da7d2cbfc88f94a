# A game that orders by address made a scratch allocation a difference
Kind: verdict. State: fixed.

**Found by** the project itself, which listed it as a limit. A model tester then showed it.

**How it showed.** "Differs" for a patch that only allocates and frees, in a game with a `std::set` of pointers.

**Cause.** The patch really does play otherwise, but by an accident of the heap.

**Fix.** Once a table that is keyed by pointers has had the same objects in another order, every later difference is
unsettled. The rest is open: `std::sort` of pointers, or a dangling pointer to reused memory, leaves no sign but the
difference itself. Doubting every patch that allocates differently would doubt most of them. No comparison of the worlds
can do better: in the test's `sorted` case, a patch that really spawns the two enemies in the other order leaves the same world.

**Cost.** A real difference is inconclusive too, after such a table has changed its order.

**Test.** `tests/e2e/patch/test_false_differences.py::test_an_order_by_address_settles_nothing`, seen to fail without the fix.
The case `sorted` is expected to fail.

**Closed** by [verdicts from exact evidence](../verdicts-by-graft.md). The answer that was left is true of what is stored, and its test now asserts it.
