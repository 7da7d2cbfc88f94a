# A true fix was said to fail, in plays that no room could have
Kind: verdict. State: fixed.

**Found by** two model testers.

**How it showed.** Inputs came from a player who had left, many steps' moves came in one, and a check saw a step's actions without
its messages.

**Cause.** Any event but a leave made a client present. Shifted events were clamped to one step. A play's first step is not
played, and so had no messages.

**Fix.** Only joins and leaves change presence. Events of different steps stay in different steps. The first step is shown with
the messages that the build sent in it.

**Cost.** None.

**Test.** `tests/e2e/checks/test_other_plays.py::test_no_play_has_inputs_from_a_player_who_is_not_there` and the two after it, seen to
fail without the fix.
