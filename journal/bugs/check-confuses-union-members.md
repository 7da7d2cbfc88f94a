# A check read one member of a union as another
Kind: verdict. State: fixed.

**Found by** a model tester. The fix that lets [an object be a key](check-object-as-key.md) caused it.

**How it showed.** `if e.damage.type == 2 then expect(e.heal.amount > 0) end` read `damage.amount`, and passed on a heal of -5.

**Cause.** A step has one Lua object for each thing in the world, found by its address and by how its type starts. Two unnamed structs with one first field,
two classes with one base, and two arrays of one shape were one thing, with the type that was read first.

**Fix.** The object that is found is used only if its type has the same shape, or one is the other's base. Otherwise the member gets an object of its own.

**Cost.** One more look-up for each struct that a check reads. As a key, a pointer to the common base is the member that the step's check read first.

**Test.** `tests/e2e/test_check_meanings.py::test_a_unions_member_is_not_read_as_one_that_starts_alike`, seen to fail without the fix.
