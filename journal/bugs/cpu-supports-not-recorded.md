# `__builtin_cpu_supports` was not recorded
Kind: re-run. State: fixed.

**Found by** a model tester.

**How it showed.** A game chose its SIMD width by it. A mark from an emulated Nehalem diverged on a machine with AVX2.

**Cause.** libgcc runs `cpuid` as the library is loaded, outside any recorded call, and keeps the answers outside the world.

**Fix.** libgcc is made to ask again as the world is created, where `cpuid` is recorded. The header keeps its answers, and each call starts with them. Its variables could not simply move into the world, since the resolvers of `target_clones` read them before there is one.

**Cost.** As with `cpuid`, a game that chose AVX2 needs it wherever it is re-run or taken over. An `OWN_MEMORY` engine's global constructors [get the room's answers too](global-constructor-reads.md).

**Test.** `test_what_the_processor_supports_is_the_worlds_and_not_the_processes` in `tests/e2e/replay/test_restored_process.py`, seen to fail without the fix.
