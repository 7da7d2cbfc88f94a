# A new global was doubted for its name
Kind: promise. State: fixed.

**Found by** a model developer, while testing [moved fields](moved-field-hides-change.md).

**How it showed.** A harmless patch that added a global `all` was `inconclusive`: "all is optimised out in the original".

**Cause.** The search for statics that one build folds away knew them by their plain names, and took `std::views::all` for one.

**Fix.** It leaves out the standard library's.

**Cost.** None.

**Test.** `test_a_field_that_moves_is_still_compared[global_struct]` in `tests/e2e/patch/test_uncompared_state.py`.
