# A server's decoder was not compared once a value had differed
Kind: wrong answers. State: fixed.

**Found by** a model tester, as decoder-regression-proved and decoder-fix-still-fails.

**How it showed.** "Fixed" for a patch whose decoder set the bug off on a later recorded packet. And `still_fails` for a true fix that rejected the packet, and counted that.

**Cause.** What the builds give to `tickrec_put_input` was compared only up to the first difference. After that the patch was handed the live room's inputs in silence.

**Fix.** It is compared until the patch sends another message, since the recorded packets are its own until then. Other inputs cut the play short, so "Differs" stands and a proof is `inconclusive`.

**Cost.** So is the proof of a true fix that changes what is decoded later, and sends nothing else by then.

**Test.** `tests/e2e/servers/test_patched_servers.py::test_the_decoder_still_counts_after_a_value_has_differed`.
