# Admitting new servers

## The problem

An empty recorder joined by itself. So three that were started for a drill, with the live `server.toml`, could get all of a new mark's copies, and were then deleted together.
`tests/model/joining.pml` showed the loss, and so did a test. A drill's gateway could purge live marks.

A drill takes exactly the steps by which servers were added. So no design can both keep those steps and keep a drill out. The question is only how seldom an operator must say which it is.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Admit every server by hand | Every way to set a cluster up would break, and its first F8 would wait for an operator |
| All recorders that are not admitted count as one machine | Adding one would need no step. But a drill and two lost machines would lose a mark, and 500 added machines would take a third of the copies at most |
| Admit a recorder once it has run for some days | A long drill loses marks, and a dead third machine's successor is needed at once |
| A setting that says "join" | A drill copies the settings |
| Admit the addresses in a server's own `recorders` and `gateways` | A drill names its own machines there |
| Close the cluster seconds after its ledger is founded | People start machines by hand, minutes apart |
| **Open until the first mark, and then by address** | Chosen. Until then there is nothing to lose, and no backup to try. An hour with no new server closes it too, for a cluster that has no gateway or no mark |

`tickrec admit` goes to the recorder itself, and not to the ledger. With one of three machines dead there is no quorum, and its successor is what F8 and the drain are waiting for.

A new recorder cannot wait to hear whether the cluster is in use, since a new cluster has nobody who knows. So it takes what it is sent until it hears, and those who know send it nothing:
it says in each report which ledger has admitted it. The model fails without either half.

A gateway that is not admitted refuses every release, and not only a purge, since the bin is purged after a week, or sooner if it is full. It still reads and edits. An edit keeps its history, and destroys nothing.

## What failed

- **A gateway passed over a drill's recorders, but did not tell them why.** A model that had not built this killed the live recorders, started three empty ones and restarted the gateways. The three then took a mark. Gateways now tell them, and they store it.
- **A thousand recorders that started together founded six ledgers,** and one that was not in use superseded the gateways' after 12 s, with a purge in between. Reports now show which ledger each recorder has joined, so a gateway introduces them at once. One that is in use ranks higher.
  That only narrowed the time in which a confirmed release could be dropped. So in its first hour, a ledger now takes over another's releases and purges, as marks in the bin that only a person can end.
  It takes none later, since the other may then be a drill's, whose recorders it does not admit either.
- **An old and damaged disk took the founder's log back to when it was the only keeper,** and it chose an entry alone, in 1 seed of 600. It no longer stands alone once it knows of later keepers.

## What no design ends

- **A drill on a member's own address** is, byte for byte, a replaced disk. The member must be off for that, so it is that one machine's loss. A retired address lapses after a day.
- **A drill that starts during the set-up** is part of the set-up. That lasts 2 s past the first mark: with no such wait, three tests shut out recorders that had been started just before it.
- **A drill that reaches no server which knows that the cluster is in use** is a new cluster. A live room can meet it only through a server that knows nothing either, such as a gateway that has just started and hears no live recorder.
- **An operator can admit a drill.** `status` names the addresses before it offers `--all`.

A model that built none of this read what is left, and agreed.
