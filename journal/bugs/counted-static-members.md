# Static members of a counted class template are paired by their number
Kind: verdict. State: fixed.

**Found by** a model tester, on e554561 too.

**How it showed.** A false "Differs" for a patch that swaps two uses of a macro with `Tally<__COUNTER__>::total`. So it was for a function's static too, if that function was not inlined.

**Cause.** Only a function's statics were [taken for a guess](namesake-statics-and-unions.md) when a number tells them apart, and only if the function that names them had changed.

**Fix.** Machine code does not tell `Tally<__COUNTER__>` from a plain `Pool<64>`, but debug information keeps the macros' texts. If one gives a template `__COUNTER__` or `__LINE__`, that template's static members are guesses too,
and a numbered function counts as changed if its caller is. At first one such macro counted for every template, and a range check passed for one, so a model tester could not prove a fix beside a `Pool<64>`. It is open in [a build without macros](renumbered-define.md), and for a count that reaches the template through a second macro or another template, or a name that `##` makes.
Only the macros' unexpanded texts are kept, so nothing ties those to the template, and the way to doubt them all is the one that refused `Pool<64>`. A space before the `<` hid it too, as a model tester showed.

**Cost.** A late patch to code that uses such a static needs `--from 0`, unless a new room's first minute writes that static.

**Test.** `test_counted_static_members_that_change_places_are_no_difference` and the two tests after it, in `tests/e2e/patch/test_counterparts.py`, seen to fail without the fix. The cases of `##` and of another template are expected to fail. The next two guard the other side.

**Closed** by [verdicts from exact evidence](../verdicts-by-graft.md). The answer that was left is true of what is stored, and its test now asserts it.
