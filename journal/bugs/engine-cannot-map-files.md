# An engine could not map a file outside its constructors
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** `mmap` of a file in `create`, `load` or a step gave `EBADF` in the live room.

**Cause.** Only a constructor's files were copied. For any other, the kernel was given the runtime's own descriptor.

**Fix.** Each is copied, as in any other game. A shared mapping of a file that the engine may write or has locked gives `ENODEV`.
The first try leaked a descriptor at each shared mapping of a constructor's file (engine-map-leaks-descriptor), which `test_to_map_a_constructors_file_leaks_no_descriptor` shows.

**Cost.** The file's bytes are recorded.

**Test.** `test_a_restored_engine_reads_it_again` in `tests/e2e/replay/test_engines_files.py`, with `mapped` and `shared`, seen to fail without the fix.
