# A file logger in an OutsideWorld scope ended every re-run
Kind: re-run. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** The logger could not open its file in the sandbox, and threw.

**Cause.** Scopes run in a re-run too, and the sandbox refused every path.

**Fix.** The sandbox seems to have an empty disk (`pretended_disk.cpp`). What is opened to write is `/dev/null`, and names that were made are remembered, so that `create_directories` and rotation work. A model tester found that a tracer could then open its file but not size or map it, or list its folder, which now work too. Nothing reaches the real disk. This cures marks that are already saved. A scope that throws because it cannot *read* a file of the room's machine still ends the re-run: those bytes were never recorded.

**Cost.** None for rooms.

**Test.** `tests/e2e/replay/test_cxx_state.py::test_a_logger_outside_the_world_seems_to_have_its_files_in_a_rerun`, seen to fail without the fix.
