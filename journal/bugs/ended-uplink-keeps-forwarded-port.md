# An ended room's uplink kept the port that the next room's clients were sent to
Kind: promise. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** A room with a fixed, forwarded port was restarted in an outage. None of its clients could upload, even once all was well.

**Cause.** The uplink waits out an outage with its socket open, so the next took another port and advertised the fixed one.

**Fix.** The socket is closed as soon as the room's last uploads are in. A room that starts within those 3 s, while a client of the last is still connected, still takes another port, and logs a warning.

**Cost.** None.

**Test.** `UploadReceiverTest.AnEndedRoomLeavesItsPortToTheNext`.
