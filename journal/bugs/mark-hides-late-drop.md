# A mark lacked a drop that was counted after its aftermath
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** A client ended before its screenshot was through. The session listed the drop, and the mark did not (mark-hides-late-drop).

**Cause.** Only a late upload led to a late hold.

**Fix.** A late drop of an upload in the mark's steps does too, and the uplink reports it before it makes any such hold.

**Cost.** One more small hold for such a mark.

**Test.** `Streaming.AMarkHoldsTheReportOfAScreenshotThatIsDroppedLate`.
