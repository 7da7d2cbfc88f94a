# A server's decoder is not compared once a message has differed
Kind: wrong answers. State: partly fixed.

**Found by** a model tester, as decoder-behind-message-proved.

**How it showed.** "Fixed" for a patch that refused a bad move and told the player so, and whose decoder doubled a later move. Run by itself on the same packets, the patched server had the bug.

**Cause.** `end_at_other_inputs` stops comparing what the builds give to `tickrec_put_input` once the patch has sent another message. The proof does not say so. The fix of [decoder-regression-proved](decoder-regression-proved.md) reaches only that far.

**Fix.** The comparison goes on. Where the decoded inputs part after a message has differed, `DecoderProbe` gives the patch's code the recorded world just before that step.
If it then decodes what the original did, only a key or an acknowledgement had moved. Otherwise the play is cut short, and a proof is `inconclusive`.

To doubt every parting was the plain fix. But a server that keys its packets by what it sent parts after every true fix, and those proofs are what the two input calls are for. The second test has such a server.

**What stays.** A decoder whose code is unchanged, and which decodes otherwise because of state that the patch has changed, cannot be told from one whose key has moved.

**Cost.** One process for each step at which the last probe no longer agrees. A patch that is no graft cannot be probed. So its proof is now `inconclusive` on a keyed server: rebase the mark first.
0.3.0 proved such a fix, but unsoundly: it also proves one whose decoder doubles a later move (`test_nor_is_a_changed_decoder_proved_if_the_patch_has_a_world_of_its_own`).
A probe from a converted world was considered. It would give a new field its first value, and so excuse a decoder that was changed to depend on that field.

**Test.** In `tests/e2e/servers/test_patched_servers.py`: `test_the_decoder_still_counts_after_a_message_has_differed` and `test_a_key_that_has_moved_is_told_from_a_decoder_that_has_changed`. Both were seen to fail without the fix.
What stays has an expected failure: `test_and_from_one_that_the_patchs_state_has_changed`.
