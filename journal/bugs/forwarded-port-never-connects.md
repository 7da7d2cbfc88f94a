# No port that is forwarded to or from loopback connects
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** Commands failed through `docker run -p`, `ssh -L` and `ssh -R`, and so did `https://gw1:7401` on gw1 itself.

**Cause.** Each end chose TLS by its own view of whether the connection was on loopback.

**Fix.** On loopback, a server looks at the first bytes and takes TLS too. A caller whose plain connection is closed before any
reply tries once with TLS. Off loopback, plain is still refused.

**Cost.** The first calls on a connection keep a copy of their request. Through a port that is forwarded from loopback, the token
first crosses in plain, as it did before.

**Test.** `tests/e2e/cluster/test_forwarded_ports.py`. Seen to fail without the fix.
