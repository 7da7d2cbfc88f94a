# A large export could never be imported over a slow link
Kind: promise. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** 40 MB at 10 Mbit/s stopped after 60 s with "0 answered", and each try began from nothing.

**Cause.** The limit was on the whole hold, whatever its size.

**Fix.** A hold that is tried only once, as by `import` and `mark`, also gets the time that its copies take at 100 kB/s.

**Cost.** A large import takes longer to give up on recorders that answer and never finish.

**Test.** `HoldMaker.AHoldThatIsTriedOnceGetsTheTimeThatItsBytesNeed`.
