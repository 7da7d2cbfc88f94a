# With Clang, a game that drew a real number could not be re-run
Kind: refusal. State: fixed.

**Found by** a model tester.

**How it showed.** After one `std::uniform_real_distribution`, every F8 said that the game calls `logl`, which a room cannot record.

**Cause.** libstdc++ counts its generator's bits with two logarithms. GCC works them out as it compiles, and Clang calls libc, whose result depends on the processor.

**Fix.** The runtime has its own `logl`, in 128 bits of software. musl's would not do, as it uses the same instruction.
Its series at first ran until the sum stayed the same, which hung a game that rounds upwards (logl-hangs-rounding-up).

**Cost.** Games must be rebuilt. It is slower than libc's, unless its argument is near a power of two, as those of the distributions are.

**Test.** `tests/e2e/replay/test_other_toolchains.py::test_clang_may_draw_real_numbers`, seen to fail without the fix.
