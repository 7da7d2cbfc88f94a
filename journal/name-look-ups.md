# Name look-ups when a name server is dead

With the first name server of `resolv.conf` dead, a press was still pending after 68 s. libc waits 5 s
for that server in each look-up. Asio runs all look-ups on one thread, and each was thrown away when its call
timed out, so the queue only grew.

| Option | Verdict |
|---|---|
| c-ares | Not built. It bypasses `nsswitch.conf`, which a studio's names may depend on |
| A thread to each name, and a cache | Not enough alone: every name still costs 5 s once, and an uplink that fails over keeps meeting new names |
| That, and after 200 ms the same `getaddrinfo` on threads that start at the other name servers | Chosen |

A later name server's "no such name" decides nothing, since it is often a public one. A remembered answer is
used only while the name servers are late or failing, so a name that moves is followed at once.

`tests/e2e/cluster/test_names.py` has libc wait 30 s for a mock that never answers. Before, its press was unanswered when
the test gave up after 120 s. Now starting the room, the press and a re-run take 1.6 s together, on a shared machine.
