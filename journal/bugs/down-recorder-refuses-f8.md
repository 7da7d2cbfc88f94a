# A press was refused as "share full" while a recorder with room was down
Kind: promise. State: fixed.

**Found by** a model tester. Releases 0.2.0 and 0.3.0 have it.

**How it showed.** Of three large recorders and a small full one, a large one was off for 15 s. Three of four presses were refused for good, and told to release marks, with the shares about 10% full. With no small recorder they waited, and were saved.
Under load, 74 presses were refused in 24 s while five of nine recorders were away.

**Cause.** A recorder that was down got 3 s to restart. After that the hold asked only whether those that had answered would do if none were full. They would, so it said "full".

**Fix.** While the shares that answered are under 80% full, and a recorder that did not answer would complete the copies, a window's hold is unreachable. The press then waits, and its uplink logs `mark waits` with the reason.
A room cannot tell such a recorder from an address that is gone for good, so it waits for that too, until there is room elsewhere. The simulation found that it also waited for the old address of a recorder that had moved, which it now knows by its id. A flooder's press is still refused at once.

**Test.** `tests/e2e/cluster/test_down_recorder.py`, `Marks.APressWaitsForARecorderThatIsDownWhileTheSharesHaveRoom` and `HoldMaker.WaitsForARecorderThatIsDownWhileTheSharesHaveRoom`.
