# rdtsc went backwards after a step with very many readings
Kind: verdict. State: fixed.

**Found by** a model tester, on the change that records instructions.

**How it showed.** After slow zones and then over 16,384 quick ones, the next step's first reading was millions of cycles earlier than the last.

**Cause.** Past its limit the counter went on at its last pace, and overtook the real one.

**Fix.** It now [follows the real counter in strides](rdtsc-saved-but-diverges.md), and never leads it.

**Cost.** As there.

**Test.** `tests/e2e/replay/test_profilers.py::test_the_counter_never_goes_back`, seen to fail without the fix.
