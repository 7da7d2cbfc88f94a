# The hooks lost registers
Kind: wrong answers. State: fixed.

**Found by** a model tester.

**How it showed.** With `#pragma GCC optimize` the server computed other numbers. A `long double` was lost in a spin (spin-loop-loses-registers). A spin with AVX values ended the room (avx-spin-ends-room, plain-loop-ends-room), and a thread that had used AVX was never interrupted (avx-thread-never-interrupted).

**Cause.** Each hook kept a hand-picked set of registers.

**Fix.** The entry hook uses no register, and both hooks keep all through one routine. Switches and imports clear the upper parts, so dead values do not depend on libc. `-mvzeroupper` was tried first: g++ 12 ignores it below `-O2`. AVX-512's other registers are [partly open](open-in-servers.md).

**Cost.** A `vzeroupper` for each import and switch of a server.

**Test.** `tests/e2e/servers/test_thread_hooks.py`.
