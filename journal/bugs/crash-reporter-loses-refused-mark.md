# A refused crash mark was thrown away if a crash reporter was still running
Kind: loss. State: fixed.

**Found by** a model tester who was asked to break an earlier fix.

**How it showed.** With the share full and a reporter that takes 1 s, the mark was never saved.

**Cause.** My fix of crash-mark-refused kept a refusal only once the process was gone. The fake room of the tests hid it, by saying that a crashed room is gone.

**Fix.** Nobody hears the answer to a crash mark, so it is always kept. The fake room no longer pretends. A later commit took this fix out again by mistake, with the change to the fake room that showed it. Two more model testers [found that](failed-game-loses-refused-mark.md).

**Cost.** None.

**Test.** `Unsent.ACrashThatFindsTheSharesFullIsSavedOnceThereIsRoom`.
