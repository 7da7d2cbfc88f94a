# `rebase` gave a rifle the ammunition of a shotgun
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** An enum was reordered, and `int ammo[kWeapons]` kept its old order, with no word.

**Cause.** Elements were moved only if the array's length changed with the enum.

**Fix.** Nothing shows whether an array of the same length is indexed by the enum. So the conversion is refused if one may be, and its values would change
places. Flags in a plain integer are not found.

**Cost.** An unrelated array of that length refuses a conversion too.

**Test.** `test_an_array_that_an_enum_may_index_is_not_rebased_as_it_is` in `tests/e2e/patch/test_stale_world.py`.
