# Checks misread atomics, durations, an enum's other names and Lua's objects
Kind: verdict. State: fixed.

**Found by** a model tester, who wrote checks that are false from a known step.

**How it showed.** `find` passed on worlds that break the check. An `atomic<bool>` was always true, a duration equalled
no number, `kPistol` read only as `kFirstWeapon`, all userdata were equal, and an inherited Lua field was `nil`.

**Cause.** Wrappers were structs like any other. An enum and a userdata were one text each, and only a table's own
entries were searched.

**Fix.** An atomic reads as its value, and a duration compares and calculates as its count. `==` knows an enum's other
names. A userdata's text has its address, and a field is looked up through `__index` tables. An `__index` that is a
function cannot be run on a recorded world.

**Cost.** A check that read an atomic's `_M_i` must leave that out.

**Test.** `tests/e2e/replay/test_named_values.py::test_a_check_reads_a_value_as_the_game_does`. The tester's scripts were seen
to fail without the fix.
