# `log` gave an engine's value of the step before
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** In a game that owns its memory, a path printed 2547 where the value was 2550.

**Cause.** A path leads to what the game last saved.

**Fix.** `log` refuses a path there, and `tickrec print` says that the value is the saved one.

**Cost.** `log` takes no path into the saved bytes of an engine.

**Test.** `test_an_engines_saved_bytes_are_listed_and_not_logged_as_new` in `tests/e2e/replay/test_whole_searches.py`.
