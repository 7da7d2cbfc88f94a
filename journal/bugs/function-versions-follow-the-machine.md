# A function with a version for each processor followed the re-run's machine
Kind: re-run. State: fixed.

**Found by** reading [the fix for `__builtin_cpu_supports`](cpu-supports-not-recorded.md).

**How it showed.** A game had an AVX2 version of a function, which gave another result. A mark from an emulated Nehalem diverged on a machine with AVX2.

**Cause.** The dynamic loader calls the resolvers, before there is a world.

**Fix.** If the world's processor is not the machine's, they are called again with its answers. They are told only of features that the machine has too. Otherwise a game with `target_clones`, whose versions most often agree, would no longer re-run on an older processor.

**Cost.** Versions that disagree still diverge on a processor that lacks the room's.

**Test.** `tests/e2e/replay/test_restored_process.py::test_so_is_the_choice_among_a_functions_versions`, seen to fail without the fix. The emulated case now re-runs too.
