# A profiler no longer found a game's names
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** With `TICKREC_WRITE_MARKS=off`, `perf` showed only addresses in `memfd:tickrec-game`. Release 0.2.0 gave names.

**Cause.** A room runs [a copy of its game](overwritten-build-spoils-mark.md), which is in no file that `perf` can open.

**Fix.** With that setting the code is anonymous memory, and the room lists its functions in `/tmp/perf-PID.map`. To run from the file instead would have let a new build spoil a profiled room's marks.

**Cost.** `perf` has names, but no source lines or annotation. The list stays in `/tmp`.

**Test.** `test_server_habits.py::test_a_profiled_room_names_its_code_as_perf_expects`.
