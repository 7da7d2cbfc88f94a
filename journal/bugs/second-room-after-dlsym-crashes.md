# A server that kept a handle of its game died opening its second room
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** SIGSEGV inside `tickrec_room_open`.

**Cause.** The game's globals lie in its world, and went with it, though the handle kept the library loaded. The next `dlopen` returned that library.

**Fix.** The second room is refused, with a message that says to close the handle. Closing it for the server would leave the server with a dangling one.

**Cost.** Such a server must call `dlclose`.

**Test.** `tests/e2e/record/test_server_habits.py::test_a_second_room_is_refused_while_the_server_keeps_the_first_game_loaded`, seen to fail without the fix.
