# A restored engine's static asked what its step had not
Kind: re-run. State: partly fixed.

**Found by** a model tester.

**How it showed.** An `OWN_MEMORY` engine had `static const bool verbose = getenv(...)`, or the number of cores, or a start time. F8 said saved, and the re-run diverged in its first step.

**Cause.** Such an engine's statics are not restored, so it asks again in a step whose log has no answer. A look at the steady clock also wrote the hashed header.

**Fix.** Each step's log starts with the first answers to the facts that name no file (`held_facts.hpp`). Such an engine's steady clock writes the header only when it is waited for.

Files and random numbers are now [kept with every mark](../first-answers.md), up to a limit. Past that, `rerun` creates the engine anew and plays it from step 0, if the log is kept.

**Cost.** Up to 4 kB more in each step's log, before compression, for an engine that has asked for that much. Facts beyond that are not repeated.

**Test.** `test_an_engines_static_may_ask_the_machine` in `tests/e2e/replay/test_restored_process.py`, seen to fail without the fix. `test_a_mark_with_no_start_has_what_a_static_asks_again` has the rest, and its last case, whose `save` leaves state out, is expected to fail.
