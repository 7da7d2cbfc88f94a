# A recorded server's modules and their libraries end in another order
Kind: wrong answer. State: open.

**Found by** a model that read the generated servers' comparison, which sorts those lines.

**How it showed.** In seed 1 of `libraries`, two parts printed their destructors' lines earlier than in a plain run.

**Cause.** Not traced.

**Fix.** None was tried.

**Test.** Expected to fail: `tests/e2e/servers/test_generated_servers.py::test_their_modules_end_in_the_loaders_order`.
