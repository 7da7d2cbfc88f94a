# A one-letter literal differed when the patch edited the literal beside it
Kind: verdict. State: fixed.

**Found by** a model tester. It came with the fix of [wide literals](wide-literal-known-by-first-letter.md).

**How it showed.** "Differs", with original `"A"` and patched `"A"`, for a `const void*`. The patch changed `"B"` to `"E"` in code that never ran. A `const unsigned char*` did the same.

**Cause.** `"A"`, `"B"` and `"C"`, packed end to end, have the bytes of `u"ABC"`. Only a pointer to plain `char` cleared that guess.

**Fix.** A pointer to plain `char` clears it, and one to 16-bit characters confirms it. At first any byte cleared it, which gave "No difference" for `u"Attack"` and `u"Abort!"` behind a `uint8_t*`. For any other the bytes allow both readings, so the verdict is `inconclusive`, and says that. Asking whether code points to each later letter was rejected: the linker merges a wide literal into the end of a longer one, and keeps narrow ones that nothing uses.

**Cost.** An untyped pointer, or one to bytes, to a 16-bit literal that changes after its first letter is `inconclusive` too, where it was "Differs".

**Test.** `test_a_letter_does_not_differ_by_the_letters_beside_it` in `tests/e2e/patch/test_lookalikes.py`, and `test_a_wide_text_that_is_kept_as_bytes_is_not_its_first_letter`, seen to fail without the fix.
