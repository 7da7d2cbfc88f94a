# A server's decoder is not compared once a message has differed
Kind: wrong answers. State: open.

**Found by** a model tester, as decoder-behind-message-proved.

**How it showed.** "Fixed" for a patch that refused a bad move and told the player so, and whose decoder doubled a later move. Run by itself on the same packets, the patched server had the bug.

**Cause.** `end_at_other_inputs` stops comparing what the builds give to `tickrec_put_input` once the patch has sent another message. The proof does not say so. The fix of [decoder-regression-proved](decoder-regression-proved.md) reaches only that far.

**Fix.** None was tried, for lack of time.

**Test.** `tests/e2e/servers/test_patched_servers.py::test_the_decoder_still_counts_after_a_message_has_differed`, which is expected to fail.
