# A check's comparison was false for how its values read
Kind: verdict. State: fixed.

**Found by** a model tester, as a lead.

**How it showed.** `enum == 1`, `atomic<shared_ptr> == nil`, `exception_ptr == nil`, `path == "a/b"` and `t[duration]` were false or nil whatever the world held, so their opposites passed. So were `bool == 1`, `char == "a"`, two references to equal numbers, and a reference to a large id with its numeral.

**Cause.** Lua finds values of two types unequal, and finds an object in a table by its identity. The wrappers were plain structs to a check.

**Fix.** Where the meaning is plain, the value reads as what it holds: an atomic or deleter's pointer, an empty `exception_ptr`, `any`, `move_only_function` or `coroutine_handle`, and a path. Every key in brackets goes through a function that gives a duration's or a reference's value. The rest is an error: a struct against a number or a text, and two plain values in just the steps where C would find them equal. Answering "equal" there was rejected, since a text does not say whether it came from an enum.

**Cost.** A check's own variable that holds now a number and now a bool or a struct can raise that error; `rawequal` avoids it. Each index in brackets costs a call: a check that made 10 million took 0.6 s, and 0.4 s before. An atomic `shared_ptr` has no `_M_ptr` in paths.

**Test.** `test_a_comparison_that_cannot_be_made_is_an_error` and `test_a_wrapped_value_compares_as_what_it_holds` in `tests/e2e/checks/test_check_comparisons.py`, seen to fail without the fix.
