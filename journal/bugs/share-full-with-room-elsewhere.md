# A press was refused as "share full" while the shares were under 80% full in all
Kind: promise. State: fixed.

**Found by** a model, in an audit.

**How it showed.** In an audit, 8 of 426 refusals came at 79%, when only two machines had room.

**Cause.** A mark needs room on three machines. Balancing made that only from shares over 90% full, so a mark that was larger than what the others had left was refused for good.

**Fix.** A recorder reports the size that it has refused, and counts as crowded. The gateway answers whether it can move enough away. If so the press waits, as it does for repair, and if not it is refused at once. A fixed wait was rejected, since it would delay every true refusal and make `mark` say "try again". Where no moves can make room, as with three machines, a full zone or no gateway, the press is still refused, and `status` warns of such shares.

**Cost.** Such a press takes seconds, and at most about 20. A recorder's first refusal in 10 s waits for one report, at most 0.2 s.

**Test.** `src/gateway/making_room_test.cpp`, and `tests/e2e/test_repair_limits.py::test_a_large_mark_is_saved_while_most_of_the_shares_are_empty`, which failed before.
