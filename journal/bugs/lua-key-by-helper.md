# New state was handed over without its past
Kind: verdict. State: fixed.

**Found by** the project itself, which listed it as a limit. A model tester then showed it.

**How it showed.** A wrong step, for a Lua key that an unchanged helper or C code sets. And under `--afresh` a false
"Differs", for a new field that got the value which all had in the room's first minute.

**Cause.** Only assignments in changed functions were searched for new keys. A first value was learnt from one minute of
play.

**Fix.** A key is new too if the patched world gains it, and only the patch has its name as a value. A verdict that
rests on first values must agree with the run from step 0, if that is in reach. An old name that a
helper now sets in another table looks like any entry that a patch makes sooner, so both start from step 0, which is right for either.
Where that is not done unasked, the verdict names the window's first step with that key, as for any change that also acts earlier.
On a late mark `--afresh` had only a new room to go by. It now plays the session from step 0 too, unless the field is the root's, a
described one, or a counter that starts at zero: doing without the past of those is what it asks for. Doing so for every field was tried,
and refused just those. If the session's start is gone, or with `--from`, the first minute is all that there is, and the report names the field. The bench's
set 4 still counts `tavern-errand-urgent` as wrong under `--late --afresh`, before and after: the report names the step
in which the new key is first set, as the manual says it will.

**Cost.** With `--afresh`, a patch that adds a field plays the session from step 0 as well, however long it is, and says so.

**Test.** `tests/e2e/patch/test_guessed_types.py::test_a_lua_key_that_a_helper_sets_has_its_past` and
`test_afresh_does_not_blame_a_patch_for_a_guessed_first_value`, seen to fail without the fix.
