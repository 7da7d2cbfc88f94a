# `history` missed changes of heap bytes, and of an array that two fields point to
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** No change was listed for `new uint8_t[4096]`, or for `entities` once an earlier field pointed to its first
element.

**Cause.** A pointer is followed only if it is the first route to its target. Bytes had no such route, and an array only one.

**Fix.** A pointer to bytes that starts their block is one. So is every plain pointer to the start of an array that is as near
the root as the first. Following all of them would list each change of the array under every unit that aims at its first
element.

**Cost.** An overview may show such an array twice.

**Test.** `tests/e2e/replay/test_hidden_parts.py::test_history_follows_each_pointer_that_may_own_an_array`, seen to fail without the
fix.
