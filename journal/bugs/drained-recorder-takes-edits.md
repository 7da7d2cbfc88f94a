# A recorder that was safe to stop counted as the third copy of an edit or a release
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** With one of four recorders drained and another restarting, an edit and a release were acknowledged. The drained one was wiped and two machines were lost, and both were undone.

**Cause.** Any recorder that was up could stand in.

**Fix.** A recorder that is being drained, by its own word or the gateway's, still gets such records, but three others must have them. Drains and revocations are exempt, or a drain could not be undone in a small cluster.

**Cost.** Edits and releases wait for three machines that are staying.

**Test.** `Changes.ADrainedRecorderIsNotTheThirdCopyOfAnEdit`, seen to fail without the fix.
