# Checks passed on broken worlds when they used the world's objects as keys, or compared or unpacked them
Kind: verdict. State: fixed.

**Found by** a model tester, with "no two players hold one item".

**How it showed.** `held[p.item]` never found an entry, an `Entity*` never equalled the `Unit` that it points to, and
`table.unpack` left out element 0.

**Cause.** Each read made a new Lua object, equality asked for equal sizes, and only `ipairs` knew that lists start at 0.

**Fix.** Within a step each object has one Lua object, whichever pointer or first base class leads to it. Equality knows all base
classes. One object for all steps would have let a kept struct show later values in silence, so a table that keeps such a key past
its step is an error instead. A pointer to a second base class equals its object, but is another key.

**Cost.** A look through the check's own tables after each step, or less often if they are large.

**Test.** `tests/e2e/checks/test_check_values.py::test_an_object_is_one_however_it_is_reached` and
`test_an_object_that_is_kept_as_a_key_is_an_error`, seen to fail without the fix.
