# Screenshots that were stored and not listed

## The problem

[`limits.toml` on 500 machines](fleet-at-full-size.md#the-hard-cases-on-500) did not list 866 of 602,256 stored screenshots, after a third of the recorders had crashed and come back.
The audit took a failed `tickrec clients --list` for an empty list, and kept no error. So that run's cause cannot be proved.

## What the run shows

- No session had been paged out. Paging was the first guess, and was wrong.
- Every room was restarted at 165 s, so a session had at most about 170 screenshots. The 866 are of six sessions or more, and not of three.
- All were of rooms on two machines of the 500. Such rooms have different uplinks and recorders. What they share is the machine whose audit asks.
- `tickrec show`, which needs only a gateway, answered there for every session.

## What was tried

One computer had 24 recorders and eight rooms, with 34 screenshots each. A third of the recorders were killed for 6 s while the rooms ran. Then sixteen commands asked at once, with the audit's limit of 30 s.

| Beside that | Sessions listed whole, of 8 |
|---|--:|
| Nothing | 8 |
| Sessions are paged out, and each third of the recorders is killed in turn | 8 each time |
| The commands are starved of their core, or 60% of their packets to recorders are lost | 8 |
| They reach no recorder for 8 s | 8 |
| They cannot reach half of the recorders | **6**. The others ran out of time |
| They reach no recorder for 30 s | **0**, and `show` answered for all |
| A third of the recorders are frozen | 6. The others said that recorders were silent |

Two of those rows look like the run. The command had the whole list from a gateway after 6 s at most. It then asked the recorders for the room's reports of drops, three times for 15 s.
Left to finish, it said that nothing was dropped and no recorder was silent, which was a wrong answer.

## The change

It gives up on reports and frames once nothing has come for 8 s, and counts the holders among the silent. With no recorder in reach, all eight sessions are now listed whole in 14 s.
A gateway's list is also joined to the command's own, where it was thrown away if a holder was silent to both.

The audit asks once, as before. It counts what is `gone` apart from what is `unchecked`, fails the gate for either, and notes the session, the time and the error.
