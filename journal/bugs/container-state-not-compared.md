# Comparators, deleters, where a span points and the rounding mode were not compared
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "No difference" for a change to any of those, to memory past a span, or to the position in an open file.

**Cause.** A container was only its elements, a `shared_ptr` only its target, and the runtime's own state was left out whole.

**Fix.** A standard table's comparator or hasher and a `shared_ptr`'s deleter are compared by their types. A span is also a pointer. At first that made an arena an array of the span's elements, and a field swap a false difference, so that is not inferred for a type that the patch changes. The floating-point modes are compared. Another position in a file that is open only to read is `inconclusive`, since it may be a buffer's. A hash table's order and load factor stay out, as a vector's capacity does: otherwise every `reserve` would differ. They count once they affect other state.

**Cost.** None measured. The everyday patches have 88 right answers, 2 refusals and no wrong one.

**Test.** `tests/e2e/patch/test_undeclared_state.py::test_subclasses_comparators_deleters_and_views_are_compared`, seen to fail without the fix, `test_spans_into_an_arena_make_no_array_of_it` and `test_another_position_in_a_file_settles_nothing`.
