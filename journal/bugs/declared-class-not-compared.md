# An `optional`, `variant`, map or array of `ostringstream` or `runtime_error` was not compared
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "No difference" for a patch that stores another text in a `std::optional<std::runtime_error>`, or writes one to a `std::map<int, std::ostringstream>`. As a plain member, such a class gave `inconclusive`.

**Cause.** g++ only declares a class whose vtable is in another library, so it had a size of 0, and there was nothing of it to compare. An `optional` of it was left half read, with an element and no matched fields.

**Fix.** In an `optional`, a `variant` or a map's pair, such a class is a struct of no known members that fills the room which its holder has for it. A plain array of them is an unknown member of its holder, as a single one is.

**Cost.** A difference in one is `inconclusive`, not "Differs", since it may be padding. So is a patch that changes the fields of a struct with a plain array of them, or a variant's size while it holds one.
A second model tester found that a variant's room also has what a larger alternative left there. Nothing says where the class ends, so a patch that changes only those bytes is `inconclusive`, and was answered rightly before.

**Test.** `tests/e2e/patch/test_declared_classes.py`. The six cases of `test_another_text_in_one_is_not_passed` were seen to fail without the fix. `test_what_a_variants_last_value_left_beside_one_is_no_state` shows that cost, and is expected to fail.
