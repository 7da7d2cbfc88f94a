# After an outage, a list took a mark's age from its room's calendar
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** A room's calendar was a day behind. Its mark's holders and the gateways restarted just after the press, and `marks --older-than 1h` listed it. A release by age left it alone.

**Cause.** A holder knew a copy's age only by its steady clock. If the ledger had not heard that before a restart, the room's date was all that was left.

**Fix.** A holder stores its own date with a window, if that is over 5 s from the mark's. It takes the time on which most machines agree, if it has heard that. The gateway puts the date into the mark's row, so it outlasts those copies.
A list goes by the latest date that was not in the future at the enrolment. A slow calendar can be wrong by any time, and a fast one then only by the outage's length.

| Other way | Why not |
|---|---|
| The date in the copy's receipt | A receipt is not synced before the answer, and the outage may be a power cut |
| The arrival of the mark's last run of the log | Unmarked history may be evicted, and `tickrec mark` comes long after that |
| The uplink corrects its own date | Rooms of 0.3.0 would not, and a press that waited on a disk would still seem old |
| Every holder stores a date, and the median counts | A hold's second call would then never equal the stored one, and comparing them expands its ranges |

**Cost.** Seven bytes in such a hold. Every copy of a hold had the same bytes, so the date is left out wherever holds are compared or passed on. Gateways build their index again.
If the room and all three holders are slow, and have heard no gateway, [nothing can tell](every-calendar-slow.md).

**Test.** `UntimedMarks.*`, and `Operations.AHoldIsTakenAgainThoughItsCopyHasADateOfItsOwn`.
