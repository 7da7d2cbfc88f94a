# A patch to a server's decoder was "No difference"
Kind: wrong answers. State: fixed.

**Found by** a model tester.

**How it showed.** The patch flipped an input's sign.

**Cause.** A re-run drops what it gives to `tickrec_put_input`, unseen.

**Fix.** Both builds digest those bytes. If they differ before anything else does, the verdict is `inconclusive`: the log has only the live room's inputs.

**Cost.** Such servers are compared step by step. Uncleared padding in an input can raise the doubt.

**Test.** `tests/e2e/servers/test_patched_servers.py`.
