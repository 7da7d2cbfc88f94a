# A take-over gave an engine's static other bytes of `/dev/urandom`
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** With no input, the new room sent other numbers than the recorded one. With `arc4random` it sent the same.

**Cause.** A take-over inherits a static's draws, and a read of the device was not one.

**Fix.** It is now a draw of a third kind, counted apart so that old marks keep their numbering.

**Cost.** Those bytes are logged twice. The engine must be built again.

**Test.** `test_a_take_over_keeps_the_random_numbers_and_times_of_statics[device]` in `tests/e2e/replay/test_engines_answers.py`, seen to fail without the fix.
