# A wide literal was known by its first letter
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "No difference" for `L"hide"` in place of `L"hunt"`. And a hand-over moved a pointer from one to the other, for a false "Differs".

**Cause.** A literal has no symbol and so no size, and was taken to end at its first zero byte.

**Fix.** Bytes that read as two or more wide characters and a zero one are compared and looked up whole. A 16-bit text counts only if its characters are below 256.
The linker packs literals end to end, so no bytes tell the rest of a narrow one with a zero in it from the next. The build's table of pieces now does: it ends with
its piece, or where the next reference leads. If that rest differs, the verdict is `inconclusive`.

**Cost.** One-letter narrow literals that lie side by side can pass for a wide one. An untyped pointer to one is then [`inconclusive`](letter-differs-by-its-neighbours.md) if its neighbours change.

**Test.** `test_a_literal_is_compared_whole` and `test_a_hand_over_finds_a_wide_literal_whole` in `tests/e2e/patch/test_lookalikes.py`, seen to fail without the
fix. The narrow one is a case of `test_another_target_is_not_equivalent_beside_a_new_field` in `test_guessed_types.py`.
