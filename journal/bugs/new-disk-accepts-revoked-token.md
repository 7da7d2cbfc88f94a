# A recorder on a new disk served a revoked token while no gateway was up
Kind: access. State: fixed.

**Found by** a model tester.

**How it showed.** 30 s after its start, the token still read a new mark's world through it.

**Cause.** It asked only the neighbours that a gateway had named, and had none.

**Fix.** It also asks members of its roster, or the recorders of its settings. It asks as soon as it starts, and people's calls wait for that.

**Cost.** People's calls to a recorder that has just started wait up to half a second, if another is frozen.

**Test.** `tests/e2e/cluster/test_tokens.py::test_a_new_disk_refuses_a_revoked_token_with_no_gateway_up`, seen to fail without the fix.
