# A session that took over named its game "3"
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** `show` gave the number as the game, so a search for the game's name missed the session.

**Cause.** The name is that of the library's file, and a served library is opened by a descriptor's path.

**Fix.** Such a session is named after the library that its server asked for, or else by the game itself.

**Cost.** None.

**Test.** `test_a_session_that_took_over_has_its_games_name` in `tests/e2e/replay/test_serving.py`, seen to fail without the fix.
