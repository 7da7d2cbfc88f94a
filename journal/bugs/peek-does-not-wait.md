# A peek did not wait, and a second group replaced the first
Kind: promises. State: fixed.

**Found by** a model tester.

**How it showed.** `MSG_PEEK | MSG_WAITALL` gave 3 bytes of 8. Of two multicast groups that were joined before `bind`, one was heard (second-group-replaces-first).

**Cause.** The flag was dropped for a peek. A socket kept one value for each option's name.

**Fix.** A peek tries again until it has all, or the stream ends. A socket keeps a list of groups. Options that are set after `bind` reach a take-over too.

**Cost.** Groups count among a socket's 16 options.

**Test.** `tests/e2e/servers/test_sockets.py`.
