# A server's decoder was not compared in the failing step
Kind: wrong answers. State: fixed.

**Found by** a model tester: new-input-kind-proved, new-input-kind-proved-by-check and decoder-fix-called-crashed.

**How it showed.** "Fixed" for a build that only renumbers its kinds of input, and "Crashed" for a true fix that rejects the bad packet before `tickrec_put_input`.

**Cause.** Decoded inputs were compared only in steps that both builds finished alike.

**Fix.** A re-run notes when a server takes a logged input that it has not put itself, and says so even as it dies. If the patch does that by its first difference, and the original does not, the doubt is `decoder`.

**What stays.** After the first difference a patch may rightly decode otherwise, so nothing is compared there.

**Cost.** A true fix to a decoder is `inconclusive`, as the manual says.

**Test.** `tests/e2e/servers/test_patched_servers.py`.
