# Keeping emptied keepers from founding a ledger

## The problem

When most keepers lost their disks at once, they took themselves for a new cluster. In one simulated run, eight of nine founded a ledger within 0.2 s.
It confirmed reads that lacked every earlier change, and the survivor's ledger later dropped its releases. There were five causes.

| Cause | Fix |
|---|---|
| A founder needed only most of the recorders that it knew, so a silent survivor was outvoted | Every recorder in its `recorders` setting must answer |
| It never asked the gateways, which knew better | It asks them for the keepers and for some members. Each of those must answer too |
| A gateway forgot those when it restarted | It keeps [a note](#the-gateways-note) on disk |
| A server that knew of the old ledger took answers from the new one, at the old keepers' addresses. A gateway even took its snapshot | Each request says which ledger its sender knows. One of lower rank does nothing for it, and its rows are ignored |
| A ledger that is over an hour old dropped another's releases, in case that was a drill's | It keeps them, in the bin, if all the other's keepers were at its own admitted addresses |

So the emptied recorders now wait for the survivor, or for `tickrec rebuild`. F8 and re-runs do not wait.
If every recorder that is named answers with an empty disk, the ledger is gone for sure, and they found one with no operator, as before.

The price is in a new cluster whose `recorders` setting names a machine that never starts. It has no ledger until someone runs `tickrec rebuild`. `status` says so, and the recorders log which one is silent.
Folders from before there was a ledger do not wait for their seeds, so a dead seed stops no upgrade.

## The gateway's note

A gateway [writes down](../docs/formats/ledger.md#a-gateways-note) which ledger it knows, its keepers, some members and the admitted addresses. It starts from that, and so acts as one does that was only cut off.
The manual's set-up already gives a gateway a folder, so there is no new step.

| A note must not | Why it does not |
|---|---|
| Be needed | A missing or damaged one is ignored, and a write that fails is logged |
| Stop a new cluster | It counts only under the same key. With that key, it is forgotten once all its recorders answer with empty disks. If some never do, `tickrec admit` and `tickrec rebuild` go on without them |
| Lead a drill to the live ledger | It counts only at the gateway's own address |
| Hide restored backups from the gateway | Any recorder's list of the same ledger's keepers replaces the note's |
| Admit a server at an address that has lapsed | The gateway vouches for a noted address only if no keeper has answered in its first 3 s |

## The recorder's note

The argument [below](#what-is-left) takes an emptied recorder to have lost all that it had. But it usually loses only its data disk, to a replacement, a wipe or a missing mount, and the manual's set-up has its `cache` on the system disk.
So a recorder notes the keepers there. With an empty data folder it founds no ledger until each of them has answered, or an operator rebuilds. That needs no new step, and `known-1-emptied-recorders-confirm` now passes.

The note counts only with the same key, address, `gateways` and `recorders`, or a machine that is reused for a drill would call the live keepers. None is kept until the cluster is in use, so a set-up can be started again.
The price: a used cluster that is wiped, and started with the same key and settings but without one of its keepers, waits for `tickrec rebuild`.
While they wait, a revoked token still works, and `rerun` says that there is no such mark if only silent recorders have it.

## Options

These were argued, and not built.

| Option | Why not |
|---|---|
| A one-time right to found, from `init` | It reaches servers in `server.toml`. The note that it was used would be on the disks that are lost |
| A right that lapses some days after `init` | A late set-up fails, each renewed `server.toml` brings the right back, and so does a slow calendar |
| Found only on an operator's command | It would end what is left, below. But it is a new step in every set-up, and every script that sets a cluster up would break |
| Wait for every recorder that gossip has named | A new fleet of 1,000 seldom has them all up |
| A gateway notes only names, for founders to ask | A gateway that started seconds after the recorders would take their ledger, and overwrite its note |
| It notes the keepers, but no admissions | Emptied recorders that had no seats would be strangers to it, and take no marks |

## What failed

- **Refusing an outranked ledger's answers, and nothing else.** Recorders that had heard of the old ledger never joined the new one, and `rebuild` found a quorum, so it did nothing.
  Now a server that has been refused for 10 s tells the new ledger of the old, unless it has found all the old seats emptied. All then wait for the same thing, and a rebuild ends that.
- **The first version of that stopped F8.** The gateway had replaced its rows with the new ledger's, so it could no longer tell an emptied recorder that its address was admitted. A new test found it.
- **The note alone left two gaps,** which a gateway that was cut off had too. It told a rival ledger of the old one only at the old keepers' addresses, which may all be silent. Now it tells any recorder that it asks.
  And it forgot the old ledger once the seats were emptied, though another member was silent. Now it must hear every recorder that it names, as a founder must.
- **A model that tried it on real processes found two more.** The new ledger went on confirming for other gateways during those 10 s. And once it had run for longer than the old one, it outranked that, and the noting gateway went over to it.
  Now the gateway **disputes** it: its keepers confirm nothing for 2 s, which the gateway renews. One of higher rank is disputed only if it has keepers at noted addresses, none of the noted keepers, and no rebuild. So a drill's gateway cannot stop the live ledger.
  That dispute ends when every noted recorder is heard, at a rebuild, or when the gateway stops. Raising the noted ledger's rank would have been simpler, but wrong if the other is the true one, on disks that were only unmounted.

## What is left

Emptied recorders that have lost their caches too still found a ledger if all their seeds are among them, no survivor answers, and each gateway that they reach has lost its folder too, or has none, and has heard no survivor.

No design without a new set-up step can stop that. Take a cluster that is really new, with the same settings, in which the silent machines were never started.
Every server that answers has the same disk and settings in both, and gets the same messages. So it does the same in both, and the new cluster must found a ledger.
It must do so with no gateway up, since recorders keep the ledger without one. Rooms, workers and commands keep nothing of the ledger.
A folder at another address is no witness either, by rule 30: it may be a drill's copy, which must not be able to stop a cluster. A model that wrote none of this agreed with the argument.

Until they hear of the old ledger, they answer as the new cluster that they seem to be: it has none of the old marks or revocations.
A gateway that knows of the old one takes no answer from theirs, and disputes it as soon as it hears of it. From then on they confirm nothing.

If the old one ranks higher, the gateway ends theirs after 10 s, unless it has found every disk emptied.
Its marks, edits and releases then go to the old ledger, unless all its keepers crash first. If no survivor has a copy of that ledger, the rebuild starts from the new one's, and empties its bin as any rebuild does.

**Test.** `Founding*`, `EmptiedFolders.*`, `test_emptied_recorders_wait_for_keepers_that_only_their_caches_name`, `NoteFiles.*`, `Keepers.EmptiedOnesFoundNoLedgerWhileASeedIsSilent` and the one after it, `Membership.ALedgerThatIsOutrankedConfirmsNothingToWhoeverKnowsThat`,
and `test_emptied_recorders_wait_for_a_survivor_that_only_a_gateways_disk_names`.
