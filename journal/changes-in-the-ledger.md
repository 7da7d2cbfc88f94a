# What the ledger holds, and how a change is judged

## The problem

Edits, releases, drains and revocations were each stored on any three machines, and each reader guessed what the silent might know.
"Enough have answered" had about ten definitions, and 17 known issues came from them. With three of 1,000 machines down, the page could not edit.
[The agreement](ledger-agreement.md) gives one order of entries. This is about what is in them.

## Choices

| Question | Not chosen | Chosen |
|---|---|---|
| What is a version? | A counter for each mark: a list would need one for each of its marks | An entry's number. One number dates a whole list, and an edit conflicts only with the same key |
| Who judges a filter? | The keepers: they would need text search, and to know where copies are | The gateway, at a confirmed version. The ledger keeps any mark that has changed since |
| Does a binned mark re-run? | Yes, with a note: scripts take the refusal as "released" | No, if a quorum confirms it. The refusal names `--undo` |
| Do gateways follow purges? | A new one would load a million rows of no use | They read those of the few marks that they find with no row |
| Who imports old records? | A gateway: it never hears of old tombstones | Each recorder, in any order. Changes wait until all have, or are given up |
| Which age does a list show? | Ledger time alone: a laptop that runs an hour a day would have no old marks | Lists go by the keepers' calendars. Only a release needs ledger time, unless it is told `--by-date` |

## An edit with no version

Scripts must keep working, and must not undo what came after their request. The gateway dates the request from its first bytes. That took four tries.

1. The version that the gateway had then. It may lag, so a script's second edit, through another gateway, would conflict with its first. This one was never built.
2. The newest version, if the request waited under 100 ms. A request whose body came late still undid an edit.
3. Ledger time says which edits are older than the request. An edit that is overtaken is put before the other, so that neither script gets a 409.
   The simulation then hid an acknowledged edit under one that had been given up, in 1 seed of 400: both had waited out an outage.
4. The same, but only before an edit that was received no earlier.

## Figures

Nine recorders and two gateways on one machine of 32 cores, whose load average was 118 to 145 from other work. Two runs of each, in turn.

| | ff0cc037 | With the ledger |
|---|---|---|
| 1,000 edits by HTTP, one at a time: median | 7.0 and 7.3 ms | 6.6 and 8.2 ms |
| The same, p99 | 24 and 28 ms | 19 and 56 ms |
| `show` of a mistyped id with three recorders frozen: median of five | 2.0 and 1.4 s | 0.16 s in both |

The aim for p99 is 50 ms. One run missed it, and it has not been measured on a quiet machine.

## What no design ends

- **A request with no version that is delayed before it reaches a gateway** is the same, byte for byte, as a new one. Commands and the page name a version.
- **A server that is cut off** can only refuse or be out of date. Re-runs must go on, so it answers and says so. It can change nothing.
- **A mark that loses every copy before it is enrolled** leaves no trace. To enrol it first would make F8 wait for a quorum.
- **Time while the cluster is off** has no measure but calendars. `--older-than` leaves it out. `--newer-than` can take an older mark if most keepers' calendars have lost that time too, and the bin then keeps it.
- **"There is no such mark"** needs every recorder's word, since a new one is not enrolled yet. A large fleet says "no mark is known" instead.
- **With most machines dead, a drain cannot be undone,** since they may be the other side of a split that calls the recorder safe to stop. ff0cc037 allowed it with exactly half dead. It now takes `tickrec rebuild`.
