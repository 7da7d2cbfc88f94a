# A press from the playable client was saved in the room's next session
Kind: verdict. State: fixed.

**Found by** a model tester, in Chromium.

**How it showed.** The room restarted on its port while a note was typed. The mark was saved at that step of the new session, and the screen stayed frozen.

**Cause.** A press and a view named only a step.

**Fix.** The server names its session with each welcome, a press names the session that was on screen, and the server refuses another's. The relay follows a new ticket. The SDK's manual tells other games to do the same. A player who rejoins under a new number also sends the F8's screenshot again; that part has no test.

**Cost.** None.

**Test.** `tests/e2e/web/test_web_truth.py::test_a_press_is_not_saved_in_the_rooms_next_session`, seen to fail without the fix.

**Later.** The SDK refuses a press of a step from before its client joined, unless a player who was there has left or fallen silent (`src/sdk/room/visits_test.cpp`). No SDK can do the rest without the game. A client that joins the new room at step 5 and then presses for the old room's step 100 gives it the very same calls as one that saw the new step 100.

**A second reading.** A model that did not write this agrees, for today's `mark`, which is given a client and a step. Any test that wanted the stale press refused would contradict one that wants the true press saved, so there is only an expected failure, `test_server_habits.py::test_so_is_one_for_another_session_that_names_none`.
A delay after each join only moves the edge, and refuses true presses. Steps that start at random would tell, but games and files count from 0. A `mark` that required the session would end it, at the price of a change to every game's protocol.

**The SDK's part.** A press can now name its session, and `mark` refuses another's. In C that is a new function, since a longer `tickrec_press` would break built servers. A press that names this session skips the guess from visits. A game that names none is as before. The test is `test_server_habits.py::test_a_press_that_names_another_session_is_refused`.

**Also shown by** stale-press-marks-next-session.
