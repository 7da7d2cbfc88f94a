# A press is refused as "share full" while the shares are under 80% full in all
Kind: promise. State: fixed.

**Found by** a model, in an audit.

**How it showed.** In an audit, 8 of 426 refusals came at 79%, when only two machines had room.

**Cause.** A mark needs room on three machines. Balancing made that only from shares over 90% full, so a mark that was larger than what the others had left was refused for good.

**Fix.** A recorder reports the largest window that it was asked for in the last hour, and is relieved as soon as another would not fit. A press that is larger than any before is still refused once.

A first version saved that press too: the gateway said whether it could make room, and the press waited. But marks share bytes, so the gateway can only estimate what a move frees. In one simulated studio of 120, a press with no fault waited 14 s and was then refused, where the rule is a second. That version was taken out.

**Cost.** Marks move sooner where one is over a twentieth of a share.

**Test.** `src/gateway/making_room_test.cpp`, and `tests/e2e/cluster/test_repair_limits.py::test_a_large_mark_is_saved_while_most_of_the_shares_are_empty`, which failed before.

**Later.** That press is saved after all. The wait had been long because moves were slow to start and to end: a heartbeat, up to 3 s until the next balancing, and a second before the spare was dropped.
A recorder now reports such a window at once, the gateway balances at once, and while it hears every recorder it drops the spare with no pause. The press needs no word from the gateway. It asks again for 0.8 s,
and 0.1 s for each MB, and is then refused as `shares_uneven`. The tests are `MakingRoom.SavesTheFirstSuchPress` and `MakingRoom.TellsSuchAPressThatTheSharesAreOnlyUnevenIfNoMarkMoves`.
