# `clients` called applied inputs lost after a client drew no frame for a while
Kind: wrong answer. State: fixed.

**Found by** a model tester (minimised-inputs-called-lost).

**How it showed.** A client only polled for 20 s. At the step that it drew next, 29 inputs that the room had applied were listed as lost.

**Cause.** A frame has all inputs since the one before, and the log is read only 10 s back.

**Fix.** An input is lost only if the log that was read reaches back to the frame before. Otherwise its fate is unknown.

**Cost.** So is that of an input which was truly lost, in a client's first frame after such a pause.

**Test.** `Matcher.CallsNoInputLostThatMayHaveBeenAppliedBeforeTheLogThatItHas`.
