# A server's clients timed out in every long play
Kind: wrong answers. State: partly fixed.

**Found by** a model tester: timeout-idles-long-plays.

**How it showed.** "Fixed" for a patch that only doubles a leaking pool, in a server that drops a client after 5 s of silence.

**Cause.** Long plays repeat the decoded inputs but no packets, so the server ignored all but the first lap.

**Fix.** A server's fifth long play repeats the packets too. They may be garbage by then, so a failure counts only if the same play without its later inputs gets further.

**What stays.** A server that does not take an old packet for a sign of life still drops its clients.

**Cost.** One more long play.

**Test.** `tests/e2e/servers/test_patched_servers.py`. It has an expected failure for what stays.
