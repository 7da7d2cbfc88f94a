# What a game assigned to `stderr` was outside its world
Kind: re-run. State: fixed.

**Found by** a model tester.

**How it showed.** A game did `stderr = fopen(...)`, or the same to `stdin`. F8 said saved, and the re-run diverged after the checkpoint.

**Cause.** The three variables are the runtime's, which lie outside the world, and nothing carried them.

**Fix.** Between calls the world has the number of the stream that each points at. A number needs no correction in a hand-over.

**Cost.** None known.

**Test.** `test_a_game_may_assign_to_the_standard_streams` in `tests/e2e/replay/test_restored_process.py`, seen to fail without the fix.
