# A waiting `drain` could overrule an undo that had been acknowledged
Kind: verdict. State: fixed.

**Found by** a model tester, by reading. It was shown in the simulated cluster alone.

**How it showed.** `drain --undo` through a gateway with a slow clock succeeded, and the recorder went on draining.

**Cause.** The waiting command's gateway stored "done" as a new edit, numbered by its clock. If that arrived late, it won over the undo.

**Fix.** It stores the same fact as a gateway that finishes a drain by itself, which wins over that drain and nothing else.

**Cost.** None.

**Test.** `Membership.LateWordThatADrainIsDoneDoesNotOverruleItsUndo`, seen to fail without the fix.
