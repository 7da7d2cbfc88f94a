# One loop for a hold

## The problem

A hold passed four nested loops, each with its own pauses. The uplink began a new round every 10 s, `make_hold` began one while gateways moved marks, each failed
recorder had a back-off of its own, and a delivery repeated its call. None asked a budget, and the hold judged slowness by itself, with its own pings.

## What was built

`make_hold` is the one loop. It asks a `Round` who is due, waits until that changes, and decides whether another round follows. A `Round` repeats nothing by itself.
The delivery's loop stays, since it is the transfer and no retry: it ends on the first error.

| What | Who decides | Who pays |
|---|---|---|
| Replacing a recorder that fails or is silent | The detector | Nobody |
| Asking a failed one again | The loop, after 1 or 2 s | A hedge for a press, and a retry for the rest |
| Asking a fourth beside a slow one | The detector's `slow_after` | A hedge |
| Another round | The loop, once the streams flow | A retry, unless a person waits |

Rounds remain for safety too: a "held" that is over 10 s old no longer counts.

## What went wrong

At first a silent recorder was replaced as soon as the detector said so. Two tests then failed. On a congested link all three answers come late, and the first of them ended
the detector's doubt of itself, so the other two looked silent. A silent recorder is now replaced only once another has finished, and `slow_after` has passed, or after eight patiences.

## The early fourth

The rooflines proposed to ask a fourth after 30 ms, taking a replacement to need 1.3 MB. But rule 8 wants the whole base synced there, which is about 0.2 s of a core even when it is made.
A hedge that early could not win, and would cost most when cores are full. So the fourth is asked once the wait has been as long as a replacement would take: 150 ms for a
small room and 200 for the reference room, where it was 450. It does not move the room. Its gain was not measured on real machines.

## A shortcut behind two bases

On 100 machines the worst press had two holders destroyed just after its answer, and its re-run waited 5.3 s for its shortcut. The pacer put the two replacements' bases first.
That cause is from the code and a test, and was not traced in the run. A replacement's base now shares the link with shortcuts, since other recorders have it.
