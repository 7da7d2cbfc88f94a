# In an outage that filled the log's buffer, a press that was safe on the disk was replaced by a copy without its steps
Kind: loss. State: fixed.

**Found by** a model tester of [the same fix for refused hangs](hang-mark-dropped-on-full-share.md).

**How it showed.** A press or a hang waited in an outage, and was synced to the disk. The room logged 256 MiB more and ended. No mark was saved, and `--send-unsent` exited 0.

**Cause.** Only the steps of refused marks were watched for leaving the spool.

**Fix.** Those of every mark that has waited a second are. One copy is left to the sender for all the marks that wait at that time, or each press would leave a file of 256 MiB. To shed other log first was rejected, since what is left of the log would then lose its checkpoint.

Another model tester lost a press in more ways. At first one run of the log was watched, the one after the press's own checkpoint. But a large world's checkpoints are shed before the log, and a long window may start before the spool's first checkpoint. Now each copy notes what the spool could re-run of each mark, and is left to the sender as soon as the spool has less. That is checked with each trim, and only of marks that a copy has. A restarted uplink takes its predecessor's copy to have the marks that wait. A copy that is made between two trims can be over the buffer's limit, and the sender then shed its oldest steps, so a sender now sheds nothing. And an older copy in a folder that had turned read-only stopped the newer one from being renamed, so each is now tried by itself.

**Cost.** A file for each 256 MiB of an outage's log that has a press. A tester may be told that such a press was not saved, though the sender saves it.

**Test.** `Unsent.PressesKeepTheirStepsThroughAnOutageThatFillsTheLogsBuffer` and the six tests after it, each seen to fail without the fix.
