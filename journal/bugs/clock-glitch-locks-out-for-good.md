# After most clocks had jumped years ahead for a moment, gateways refused every token until they restarted
Kind: hang. State: fixed.

**Found by** a model tester who was asked to break an earlier fix.

**How it showed.** 40 s after the clocks were right again, `status` still said that the token had expired.

**Cause.** My fix of expired-token had the gateway adopt the recorders' time, and by it deny the very reports that would have corrected it.

**Fix.** A server's token is refused only if this machine's own calendar also says that it has expired.

**Cost.** A slow machine accepts an expired server's token for that much longer, as before.

**Test.** `tests/e2e/cluster/test_clocks.py::test_calendars_that_were_past_the_servers_token_lock_nobody_out_afterwards`. The tester's script fails without the fix.
