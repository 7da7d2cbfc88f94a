# A check read one member of a union as another
Kind: verdict. State: fixed.

**Found by** a model tester. The fix that lets [an object be a key](check-object-as-key.md) caused it.

**How it showed.** `if e.damage.type == 2 then expect(e.heal.amount > 0) end` read `damage.amount`, and passed on a heal of -5.

**Cause.** A step has one Lua object for each thing in the world, found by its address and by how its type starts. Two unnamed structs with one first field,
two classes with one base, and two arrays of one shape were one thing, with the type that was read first.

**Fix.** At first the object that was found was used only if its type had the same shape. Now [each read has its own](check-reads-depend-on-each-other.md).

**Cost.** Members that start alike are one key.

**Test.** `tests/e2e/checks/test_check_meanings.py::test_a_unions_member_is_not_read_as_one_that_starts_alike`, seen to fail without the fix.
