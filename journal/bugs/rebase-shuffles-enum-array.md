# `rebase` gave a rifle the ammunition of a shotgun
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** An enum was reordered, and `int ammo[kWeapons]` kept its old order, with no word.

**Cause.** Elements were moved only if the array's length changed with the enum.

**Fix.** The elements move if [both builds' rooms show](../learning-fields.md) that the enum indexes the array. If nothing shows whether, the conversion is refused.

The first try refused every array of that length, even a `float pos[3]` beside an enum that had grown to four names (rebase-refused-for-a-position).

**Cost.** With the start gone, an array of that length is refused if the new rooms never fill it.

**Test.** `tests/e2e/patch/test_rebased_values.py`, and `test_an_array_that_an_enum_may_index_is_not_rebased_as_it_is` in `tests/e2e/patch/test_stale_world.py`.
