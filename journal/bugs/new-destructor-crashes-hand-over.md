# A patch that only adds a destructor was said to crash
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** `delete[]` read a count that the held array lacks, and a `std::function` looked on the heap for a callable that was in place. A hasher that lost its `noexcept` gave a false "Differs".

**Cause.** `Matches::match` leaves out whether a type is trivial, which changes how the C++ ABI and the library store it. Where a `std::function` keeps its
callable was worked out from the type's members, which missed a copy constructor. So such a callable was looked for in the wrong place, with any patch.

**Fix.** A hand-over is refused if the world holds such an array, callable or table. The debug information has the compiler's own word on the last two, in
`__stored_locally` and `_Hashtable_traits`. From step 0, an array that has a count in only one world is compared by its elements. What no type shows is left to
[the test in a world of the patch's own](difference-that-the-hand-over-made.md).

**Cost.** On a late mark such a patch is `inconclusive` until `--from 0` is given. That goes for an array from `malloc` too, which looks the same.

**Test.** `tests/e2e/patch/test_holders.py`, the cases of arrays, callables and hashers, seen to fail without the fix. The hasher's failed only on a late mark.
