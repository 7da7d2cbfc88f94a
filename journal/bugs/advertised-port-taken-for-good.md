# A room that restarted on its forwarded port never got a frame or a screenshot
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** The next room opened within 3 s of the last one's end. For its whole session no client could connect: 0 of 64 screenshots were stored.

**Cause.** The last uplink keeps its port for 3 s, for its own clients. The new one took a random port for good, while its tickets named the advertised one.

**Fix.** With an advertised address, it tries its own port twice a second until that is free. Clients keep trying meanwhile.

**Cost.** None.

**Test.** `UploadReceiverTest.ARoomTakesItsAdvertisedPortOnceThatIsFree`, seen to fail without the fix.
