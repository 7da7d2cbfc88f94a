# Webhooks: an outbox in the ledger

An event must reach its receiver at least once, though any gateway may die, and all that a gateway knows is a cache.

## Where an event waits

Only the last of these was built.

| Option | Why not |
|---|---|
| Each gateway sends what its index sees change | Three gateways send three copies, and a change made while all are down is seen only as part of a snapshot |
| A cursor over the ledger's entries | Keepers keep only about 8 MB of entries, which a weekend's outage would pass |
| A cursor over marks' versions | It needs a scan of all marks after a restart, and a purged mark has no row to tell of |
| **The judge writes a row for each event and hook** | |

The event is then chosen with the change itself, so none is lost or made up, and a gateway keeps one batch in memory. The cost is in the keepers' memory, which is bounded, and in two entries for a lone event.

- **A row for each hook**, not one for all. A delivery is then an erasure, and a refused event just moves to a later key.
- **A row only names its mark.** A release of 5,000 marks with 4 kB notes and 16 hooks would otherwise be an entry of 320 MB. The price is that a purged mark's event has no note.
- **Events are left out when the ledger is judged full.** Otherwise a dead receiver would stop edits and enrolments. They get a quarter of the room on top.
- **The state is in `TotalsRow`**, which gateways already follow. A second follower would cost calls at rest in every cluster, with hooks or none.

## Order

Strict order would let one event that a receiver always refuses stop the hook for good, and would limit it to one event for each round trip. Backing each event off by itself, as the Standard Webhooks schedule does, sends a dead receiver every waiting event again and again.
So the status decides: an outage rests the whole hook and keeps the order, and a refusal postpones one event. An event that has failed ten times in an outage goes to the back too, since it may be the cause.

## At full size

`tickrec-simulate SEED --fleet N --hooks` adds three hooks. One receiver answers in 50 ms, one hangs and one is down. Every budget was kept in these runs, and the first hook was told of every mark. Times are simulated, from the acknowledgement.

| Seed, machines and phases | Marks | Median | 99% |
|---|--:|--:|--:|
| 6, 100, `leaders` | 381 | 0.6 s | 2.4 s |
| 2, 1,000, `burst` and `faults` | 1,344 | 2.5 s | 5.0 s |
| 1, 1,000, `rest` and `backlog` | 10,400 | 34 s | 61 s |

At 1,000 machines an event waits for the report that lets a gateway enrol its mark. In the flood it waits for the receiver, which can take at most 160 a second with eight at once.

One budget is close. While the leader falls again and again, 99% of searches take 0.99 to 1.00 s with hooks and 0.94 to 0.96 without, for seeds 5 and 6. The budget is 1 s. Why hooks add to that was not looked into.

## What a record of faults showed

A receiver's record of 343 presses and 186 changes, through twelve rounds of killed and paused gateways and keepers, lacked no event. It showed two other faults:

- A worker's proof reached the ledger before its mark's enrolment, so `mark.verified` came first. The judge now holds back a mark's events until it is enrolled.
- A hook hung for over two minutes with no warning, since each gateway died before its 15 s were up. The warning now goes by the time since the last delivery.

## Secrets

Any engineer can read the ledger's rows from a recorder. Encrypting hooks would need a key that all gateways share and that outlasts `server.toml`, and there is none. So recorders blank those rows for all but servers.

## Left undone

- A secret cannot be changed without removing the hook, which drops what waits. The specification's two signatures at once would allow it.
- Events that have been delivered cannot be sent again.
- `tickrec backup` does not keep hooks.
