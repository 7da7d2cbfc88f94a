# A room that took a world over overwrote the live room's files
Kind: loss. State: fixed.

**Found by** a model tester, on [the fix](take-over-forgets-surroundings.md) that gives such a room the game's folder.

**How it showed.** The engineer started the server elsewhere, on the same machine, and the live room's saves and logs were overwritten. It took an absolute `chdir`, `fchdir`, `chdir("../data")` from a neighbouring folder, or a variable with a whole path. A path from `getcwd` that the world had kept did the same, also in e554561.

**Cause.** The world remembers places, and the new room went to the same ones.

**Fix.** A session says where its server started. In a room that takes over, the new server's folder stands in for that, and for the game's own folder and the paths in its variables if they lie outside it. Writes go to the stand-in, after a copy if they need the old bytes. What has not been written is read from the former folder. Only to stay out of the folder would have brought the old bug back for a game that enters its assets.

That left a whole path outside all of these, as one from the room's config, and any path in a session of an older SDK, which does not say where it started. Nothing tells such a path from one that the engineer gives the new server: both may come from `HOME`. So every other write is redirected too, to `tickrec-elsewhere/` in the new server's folder, and the server's log says so once.

**Cost.** Servers must be linked with the new SDK. A session holds its server's path. In a room that takes over, each use of a path takes a few more system calls, and the first change to a file copies it within the step. Another program does not find what the game writes at its usual path.

**Test.** `tests/e2e/replay/test_process_state.py::test_a_room_that_takes_over_leaves_the_live_rooms_files_alone`, seen to fail without the fixes, and the test after it.
