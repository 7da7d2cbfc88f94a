# A wide literal was known by its first letter
Kind: verdict. State: partly fixed.

**Found by** a model tester.

**How it showed.** "No difference" for `L"hide"` in place of `L"hunt"`. And a hand-over moved a pointer from one to the other, for a false "Differs".

**Cause.** A literal has no symbol and so no size, and was taken to end at its first zero byte.

**Fix.** Bytes that read as two or more wide characters and a zero one are compared and looked up whole. It is open for a narrow literal with a zero in it: the
linker packs literals end to end, so nothing tells its rest from the next one. For that reason a 16-bit text counts only if its characters are below 256.

**Cost.** One-letter narrow literals that lie side by side can pass for a wide one. An untyped pointer to one is then [`inconclusive`](letter-differs-by-its-neighbours.md) if its neighbours change.

**Test.** `test_a_literal_is_compared_whole` and `test_a_hand_over_finds_a_wide_literal_whole` in `tests/e2e/patch/test_lookalikes.py`, seen to fail without the
fix. The first one's `char` case is expected to fail.
