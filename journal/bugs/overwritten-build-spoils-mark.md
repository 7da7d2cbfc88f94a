# A build that was copied over a running room's spoiled its marks, or killed it
Kind: re-run. State: fixed.

**Found by** a model tester.

**How it showed.** After a write in place, the room played the new code and its mark diverged. After `cp` it crashed.

**Cause.** The library's pages were a mapping of the user's file.

**Fix.** The loader moves each segment to a sealed memory file. The uplink's check of the file's digest still covers the opening. Loading such a file by its own path was rejected: a server may `dlopen` its game by name, and debuggers and backtraces use that name.

**Cost.** Each room has its own copy of the library's segments. A profiler [needs a list of its names](profiler-loses-names.md).

**Test.** `test_server_habits.py::test_a_room_keeps_its_build_though_the_file_is_written_over`.
