# A patch that only adds a comment was proved, since a reload changed which function is which
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A script keeps `boss.think = enraged`, and tests `boss.think == enraged`. After a reload that was false. A comment gave "Differs", and on a late mark "Proved". e554561 does the same.

**Cause.** A reload makes every function again, while the state keeps the old closure. That was accepted if its code was unchanged, though one closure had become two.

**Fix.** If a closure is kept in one place and replaced in another, the patch starts from step 0 when its identity may matter: it is a key, the script tests or indexes by one of its names, or it passes one of those names to a function, and somewhere tests two values that have no names. At first any such test was enough, and a model tester showed that a plain search helper then made every late patch `inconclusive`. Writing the old closure back over the new one was considered, but that needs the collector's barriers and a rehash. [A control that reloads the unchanged script](reload-changes-order.md) finds the original's other tests, but misses one that the patch adds. What is left, on a late mark: a closure that only the patch has a helper make a key, or has C code or a helper's helper compare. Doubting every computed key would stop nearly every script that keeps a function.

A test of two values that have no names counts for every kept function if it is in code that the patch edits, since no reload of the original tries that.
So a function with `ids[i] == id` cannot be edited on a late mark while the state keeps any function. Two ways to excuse such a test were built, and undone when model testers had false proofs through them:
one that the original has too (a patch can make it matter), and one of a list that holds no function (it can get one later). `test_or_make_an_old_such_test_matter` and the test before it were seen to fail with those,
and `test_a_function_that_has_always_tested_two_values_can_be_edited` is expected to fail.
In unedited code it counts too if the patch newly passes that function a list's entry or a parameter, as a model tester did with `has(PASSIVE, stack[1])` (`test_or_have_an_old_helper_do_so`, seen to fail without that).
Otherwise it is missed there if only the patch is safe to reload.

**Cost.** Such a script is `inconclusive` on a late mark until `--from 0` is given.

**Ended by** [swapping functions](../swapping-lua-functions.md), which replaced the reload and these guesses.

**Test.** Its cases are in `tests/e2e/patch/test_scripts.py`.
