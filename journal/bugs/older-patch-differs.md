# A patch that e554561 built was said to differ on a newer build's mark
Kind: verdict. State: fixed.

**Found by** a model that read the code, and then shown on real processes.

**How it showed.** The game sends `std::cout` to a buffer in its world, or keeps an `rdtsc` reading. The same source, built by e554561, "Differs".

**Cause.** A newer build keeps the streams' pointers, the locale, handlers and floating-point modes in its world, and logs instructions. An older runtime takes over neither.

**Fix.** If such a patch departs, and the original's world uses any of that state, the patch starts from step 0, where it makes its own. If the original's step depends on a reading, the verdict is `inconclusive`. Any other such patch is judged as before.

**Cost.** A late mark of such a game needs a patch from the newer tickrec, or `--from 0`.

**Test.** `tests/e2e/patch/test_older_builds.py`. Both false differences were seen with its game before the fix.
