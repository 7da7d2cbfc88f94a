# A take-over overwrote the live room's files if its server changed folder
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** A server entered its install folder before it opened its room. The engineer started the take-over in an empty folder, and the game's save replaced the live room's.

**Cause.** The room took its working folder for the one that the engineer had chosen.

**Fix.** The command tells the room where it was run. If the server has gone from there to where a recorded server worked, or the recording does not say where that was, the game's files go in a new folder below the command's. It is a new one since the engineer may not have meant that folder for the game's files. A server that goes anywhere else still writes there, as a script that enters a folder of its own expects.

**Cost.** Each such try starts from the recorded room's files, and leaves a folder.

**Test.** `test_a_server_that_enters_the_live_folder_by_itself_changes_nothing_there` in `tests/e2e/replay/test_take_over_files.py`, seen to fail without the fix. That file's other tests were run once with such a server too.
