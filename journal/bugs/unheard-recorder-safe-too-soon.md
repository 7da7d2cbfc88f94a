# `drain` called a silent recorder safe while marks that it had not reported were short
Kind: loss. State: fixed.

**Found by** a model tester, on e554561 too.

**How it showed.** Two recorders were cut off from the gateways alone, and rooms went on saving marks there. Both were called safe and wiped, and one more death lost 2 to 4 of 24 marks.

**Cause.** A drain counted only the marks that its recorder had itself reported.

**Fix.** For a silent one it also counts each window that was first seen between its last report and its hearing of the drain, and of which fewer than three copies are known. Counting every such window would never end under load, since a new mark's holders report one after the other.

**Cost.** Such a drain waits for the repair of those marks, about 20 s, even if they are not its own.

**Test.** `Membership.ADrainWaitsForAMarkThatItsRecorderTookUnheard`, seen to fail without the fix.
