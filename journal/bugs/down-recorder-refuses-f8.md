# A press is refused as "share full" while a recorder with room is down
Kind: promise. State: open.

**Found by** a model tester. Release 0.2.0 has it too.

**How it showed.** Of three large recorders and a small full one, a large one was off for 15 s. Three of four presses were refused for good, and told to release marks, with the shares about 10% full. With no small recorder they waited, and were saved.
Under load, 74 presses were refused in 24 s while five of nine recorders were away.

**Cause.** Probably that a recorder which is down gets 3 s to restart, and then only those that answer count. That is from `docs/internals/uplink.md`: the code was not traced.

**Fix.** None was tried. It was found too late for a change to be tested.

**Test.** `tests/e2e/cluster/test_open_full_recorders.py::test_a_press_waits_for_a_recorder_that_is_down_though_a_small_one_has_no_room` is expected to fail.
