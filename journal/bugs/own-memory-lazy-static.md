# A restored engine's static asked what its step had not
Kind: re-run. State: partly fixed.

**Found by** a model tester.

**How it showed.** An `OWN_MEMORY` engine had `static const bool verbose = getenv(...)`, or the number of cores, or a start time. F8 said saved, and the re-run diverged in its first step.

**Cause.** Such an engine's statics are not restored, so it asks again in a step whose log has no answer. A look at the steady clock also wrote the hashed header.

**Fix.** Each step's log starts with the first answers to the facts that name no file (`held_facts.hpp`). Such an engine's steady clock writes the header only when it is waited for. It is open for a static that reads a file and closes it, or draws random numbers: a log cannot repeat every file in every step, and a draw from `rand()` does change the world.

A re-run that stops at such a reading now creates the engine anew and plays it from step 0. That needs the whole log, which a late mark does not keep, and only `rerun` and workers do it: a proof's other plays are restored, and end early. To give the first answer again was rejected, since a patch that newly read that file would get a stale one.

**Cost.** Up to 4 kB more in each step's log, before compression, for an engine that has asked for that much. Facts beyond that are not repeated.

**Test.** `test_an_engines_static_may_ask_the_machine` in `tests/e2e/replay/test_restored_process.py`, seen to fail without the fix. `test_and_inspected` is expected to fail.
