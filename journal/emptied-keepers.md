# Keeping emptied keepers from founding a ledger

## The problem

When most keepers lost their disks at once, they took themselves for a new cluster. In one simulated run, eight of nine founded a ledger within 0.2 s.
It confirmed reads that lacked every earlier change, and the survivor's ledger later dropped its releases. There were four causes.

| Cause | Fix |
|---|---|
| A founder needed only most of the recorders that it knew, so a silent survivor was outvoted | Every recorder in its `recorders` setting must answer |
| It never asked the gateways, which knew better | It asks them for the keepers and for some members. Each of those must answer too |
| A server that knew of the old ledger took answers from the new one, at the old keepers' addresses. A gateway even took its snapshot | Each request says which ledger its sender knows. One of lower rank does nothing for it, and its rows are ignored |
| A ledger that is over an hour old dropped another's releases, in case that was a drill's | It keeps them, in the bin, if all the other's keepers were at its own admitted addresses |

So the emptied recorders now wait for the survivor, or for `tickrec rebuild`. F8 and re-runs do not wait.
If every recorder that is named answers with an empty disk, the ledger is gone for sure, and they found one with no operator, as before.

The price is in a new cluster whose `recorders` setting names a machine that never starts. It has no ledger until someone runs `tickrec rebuild`. `status` says so, and the recorders log which one is silent.
Folders from before there was a ledger do not wait for their seeds, so a dead seed stops no upgrade.

## Options

These were argued, and not built.

| Option | Why not |
|---|---|
| A one-time right to found, from `init` | It reaches servers in `server.toml`. The note that it was used would be on the disks that are lost |
| A right that lapses some days after `init` | A late set-up fails, each renewed `server.toml` brings the right back, and so does a slow calendar |
| Found only on an operator's command | It would end what is left, below. But it is a new step in every set-up, and every script that sets a cluster up would break |
| Wait for every recorder that gossip has named | A new fleet of 1,000 seldom has them all up |
| Gateways note the keepers on disk | It helps only if no seed survives and every gateway restarts. Gateways need keep no data, and a note that outlived its cluster would stop the next one |

## What failed

- **Refusing an outranked ledger's answers, and nothing else.** Recorders that had heard of the old ledger never joined the new one, and `rebuild` found a quorum, so it did nothing.
  Now a server that has been refused for 10 s tells the new ledger of the old, unless it has found all the old seats emptied. All then wait for the same thing, and a rebuild ends that.
- **The first version of that stopped F8.** The gateway had replaced its rows with the new ledger's, so it could no longer tell an emptied recorder that its address was admitted. A new test found it.

## What is left

Emptied recorders still found a ledger if all their seeds are among them, no survivor answers, and each gateway that they reach has restarted and heard no survivor since.
They then have the disks and settings of a new cluster, and get a new cluster's answers. So only a new set-up step, or a gateway's own disk, could stop them.
Leaving that open is a choice: it takes three or more lost disks, where two are promised. A model that wrote none of this agreed with the argument, but not that no fix is possible, so it stays a known issue.

Until they hear of the old ledger, they answer as the new cluster that they seem to be: it has none of the old marks or revocations.
Its marks, edits and releases then go to the old ledger, unless all its keepers crash first. If no survivor has a copy of that ledger, the rebuild starts from the new one's, and empties its bin as any rebuild does.

**Test.** `Founding.*`, `Keepers.EmptiedOnesFoundNoLedgerWhileASeedIsSilent` and the one after it, and `Membership.ALedgerThatIsOutrankedConfirmsNothingToWhoeverKnowsThat`. `test_open_bugs.py` has what is left.
