# A folder that was emptied under a running recorder still counted as a copy
Kind: loss. State: fixed.

**Found by** a model tester of the core.

**How it showed.** 80 s after `rm -rf`, the recorder was a holder of a new press, and `status` was clean. Two more losses and a restart then lost the marks.

**Cause.** Open files outlive their names, and the probe made its own file again.

**Fix.** Each probe also opens `identity` by name, and expects to find it locked, by this recorder. That catches a folder that was moved, replaced or unmounted too. The disk then counts as failed until the recorder is restarted.

**Cost.** One more `open` every 2 s.

**Test.** `SickDisk.IsOneThatWasEmptiedUnderItsRecorder`, seen to fail without the fix.
