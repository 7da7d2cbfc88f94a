# Static members of a counted class template are paired by their number
Kind: verdict. State: open.

**Found by** a model tester, on e554561 too.

**How it showed.** A false "Differs" for a patch that swaps two uses of a macro with `Tally<__COUNTER__>::total`.

**Cause.** Only a function's statics are [taken for a guess](namesake-statics-and-unions.md) when a number tells them apart.

**Fix.** Not tried, for lack of time. Counting static members too should do it, but would make late patches inconclusive in games with a plain
`Pool<64>::count`, and machine code does not tell the two apart.

**Cost.** None.

**Test.** `tests/e2e/test_counterparts.py::test_counted_static_members_that_change_places_are_no_difference`, expected to fail.
