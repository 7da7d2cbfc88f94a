# No other play had an input and a leave of one player in one step
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** Half a fix of a crash that needs both was proved.

**Cause.** A play put all other actions before the inputs, and a player that had left gave none.

**Fix.** An action that came after its client's input in the recorded step comes after the inputs in every play.

**Cost.** None.

**Test.** `tests/e2e/checks/test_other_plays.py::test_a_player_may_act_and_leave_in_one_step`, seen to fail without the fix.
