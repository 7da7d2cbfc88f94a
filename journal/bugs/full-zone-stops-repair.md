# Marks stayed at two copies while other recorders had room
Kind: loss. State: fixed.

**Found by** a model tester, and by seeds 21 and 67 of `tickrec-simulate --bins`.

**How it showed.** In `full-zone-stops-repair`, a small zone of four recorders was full, and 7 of 30 marks stayed short for good. In the seeds, every recorder that could have added a machine or a second zone was refusing rooms, and was offered none.

**Cause.** Repair went round the same four recorders, those of the missing zone first. It never asked one that refused new data, though a mark outranks history.

**Fix.** Each round of four attempts starts further along the ring. Its last goes to a recorder that says that it has room, or to another zone. When few recorders take data, or those of one zone only, the others are asked too.

**Cost.** A third copy may go to a second zone, and move later. With no gateway only the first round is tried, and no recorder that refuses rooms.

**Test.** `RepairPlanTest.AZoneThatKeepsFailing*`, `.ARefusedCopySoonGoes*`, `.ACopyThatKeepsBeingRefused*` and `.ARecorderThatRefusesRooms*`.
