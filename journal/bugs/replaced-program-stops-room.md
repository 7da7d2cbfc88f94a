# A room could start no uplink once `tickrec` was replaced, or out of its user's reach
Kind: re-run. State: fixed.

**Found by** a model tester's audit, and by reading.

**How it showed.** A room of 9acff06 recorded nothing after an upgrade in place and an uplink's death. Later rooms start their first program again, but not after the server had changed its user.

**Cause.** They named it by the server's own `/proc/PID/fd`, which a child of such a server may not read.

**Fix.** The program is passed to the child as a descriptor. A running room of 9acff06 has that SDK linked in, so nothing can reach it: restart it before you upgrade.

**Cost.** None.

**Test.** `tests/e2e/record/test_server_habits.py::test_the_next_uplink_starts_as_a_user_who_can_reach_neither_settings_nor_program`, and `tests/e2e/record/test_uplink.py::test_a_room_keeps_its_uplink_when_tickrec_is_replaced`.
