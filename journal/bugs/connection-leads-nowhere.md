# A connection that led nowhere, or to another server, was kept for good
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** A proxy lost the far side of its connections, but took their bytes: no press was saved in 101 s, and the gateway heard no recorder.
When one recorder got another's old IP address, a live room saved 0 of 3 presses in 96 s.

**Cause.** A connection was judged by TCP alone, and its name was looked up only once.

**Fix.** `os/tcp_peer.cpp` probes a connection that owes replies, and replaces it if the server answers on a new one but not on this. It also looks the name up again while it is in use.

Replacing any connection after a few timeouts was weighed. It would send a server that is behind a handshake from every caller, and miss a report that waits two minutes.
So was comparing the server's id with an expected one. Many callers have only an address, and it misses a name that moves while its old server lives.

**Cost.** A call that waits long costs a probe every 12 s, in place of TCP's. A name in use costs a look-up every 30 s. Recovery takes 11 to 21 s.

**Test.** `src/os/tcp_peer_test.cpp`, and `tests/e2e/cluster/test_names.py::test_a_room_follows_a_name_whose_old_address_leads_to_another_recorder`.
