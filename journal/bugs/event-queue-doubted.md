# A changed event in a queue was inconclusive if events have a pointer
Kind: verdict. State: partly fixed.

**Found by** a model tester. The fix of [tables that hold pointers](table-order-and-pairing-too-sure.md) caused it.

**How it showed.** "Its keys hold pointers, whose addresses may set its order", for a true fix that changes a delay in a `multiset<Event>` with one element.

**Cause.** Any byte that differed in a key raised the doubt, and so the difference itself did.

**Fix.** Addresses can only put the same elements in another order. So there is no doubt if the table has one element, or if the elements differ as a set when their keys' pointers are left out. Nor is there any if the pointers and what a print sees are alike row by row: a model tester showed that a print skips an `optional` or a `variant`.

**Cost.** None. A patch that changes only a key's pointer, among several events, is still `inconclusive`, since another order by addresses looks the same. So is one that changes only a payload which prints skip, if the heaps have parted.

**Test.** `tests/e2e/patch/test_lookalikes.py::test_another_event_in_a_queue_differs_though_it_has_a_pointer`. Three of its cases were seen to fail without the fix, and the last is expected to fail. So is the test after it, of a payload.
