# A reference that a check kept for the next step was always equal
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** `expect(w.health == last) last = w.health` passed though the `int&` lost 10. So did a kept struct, list or pointer to a number.

**Cause.** Equality compared places, and never asked which step a part was from. A kept pointer to a number was even read again in the later step.

**Fix.** It is the error that any other use of an old part is. A pointer to a struct or a list, and a script's table, still compare, since they mean only their place.
A model tester then showed that a key which `pairs` had given back read nil in a later step's table. Such a miss is that error too.

**Cost.** Two structs of different steps that were both read without a pointer can no longer be compared for being one object.

**Test.** `tests/e2e/checks/test_check_places.py::test_a_kept_value_is_not_equal_for_having_one_place` and `test_a_kept_key_is_not_missed_in_silence`, seen to fail without the fix.
