# A server's expired token read and edited marks through a gateway with a slow clock
Kind: access. State: fixed.

**Found by** a model tester of [the fix](clock-glitch-locks-out-for-good.md) that caused it.

**How it showed.** The gateway was a day slow, and heard three right recorders. It refused only the expired tokens of people.

**Cause.** A server's token was good by either clock, so that wrong calendars could not shut out the reports that correct them. That held for every call.

**Fix.** It holds only for the two calls that bring the time: a recorder's report, and its question to another.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_clocks.py::test_nor_does_a_servers_expired_token_read_through_one`, seen to fail without the fix.
