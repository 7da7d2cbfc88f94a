# A restored engine's static asked what its step had not
Kind: re-run. State: partly fixed.

**Found by** a model tester.

**How it showed.** An `OWN_MEMORY` engine had `static const bool verbose = getenv(...)`, or the number of cores, or a start time. F8 said saved, and the re-run diverged in its first step.

**Cause.** Such an engine's statics are not restored, so it asks again in a step whose log has no answer. A look at the steady clock also wrote the hashed header.

**Fix.** Each step's log starts with the first answers to the facts that name no file (`held_facts.hpp`). Such an engine's steady clock writes the header only when it is waited for. It is open for a static that reads a file and closes it, or draws random numbers: a log cannot repeat every file in every step, and a draw from `rand()` does change the world.

**Cost.** Up to 4 kB more in each step's log, before compression, for an engine that has asked for that much. Facts beyond that are not repeated.

**Test.** `test_an_engines_static_may_ask_the_machine` in `tests/e2e/replay/test_restored_process.py`, seen to fail without the fix. Its `file` and `random` cases are expected to fail.
