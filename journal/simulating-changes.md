# Simulating changes, and checking that they are linearizable

Most known losses came from edits, releases by filter, drains, revocations, clocks and backups. The simulation did none of these, so its
10,000 passing seeds said nothing of them. `tickrec-simulate --changes` does, and was written before the ledger and apart from it.

## What it finds in the old design

These are seeds 0 to 299 at 105b9123, whose servers are those of ff0cc037. A cloned disk hides other faults, so they were run again with that fault left out.

| Violation | Seeds, with clones | Without |
|---|--:|--:|
| A backup that was started beside the cluster took a mark | 181 | |
| An acknowledged mark was then no longer listed | 53 | 0 |
| A read showed an owner that had been replaced, or a released mark as held | about 20 | 27 |
| `--older-than` took a younger mark (an age of a day; any age) | about 11 | 2; 17 |
| `--newer-than` took an older one | 0 | 1 |
| A mark's window shrank | 5 | 11 |
| A drain that was acknowledged was then denied | 0 | 1 |
| Any | 214 | 52 |

The count of windows is too high: it includes marks that were shown as short of copies, which the check now allows.

Three known bugs did not show in these 600 runs: a late edit that undoes a later one, an edit hidden by two old disks, and a revoked token that releases.
Each needs three or four faults in one order. So the ledger is not judged by its answers alone. A tap on the keepers' calls checks every entry's quorum,
time, purges and enrolments, and one vote in 23 against the disk. That catches a wrong rule when it is first used, not when it first does harm.

## The checker

Each mark, token and drain has its own history. A request with no answer may have taken effect or not. Plain linearizability lets it do so at any later time, which
would allow the very bug of the late edit. Here it may not follow a change that it would undo, if that began after its sender gave up. An unconfirmed read is
held to the age that it gives.

| Search | Result |
|---|---|
| Fewest unanswered requests first, dropping an order that needs more of them to reach the same place | Gave up in 7 of 40 seeds. When a fault ends, twenty edits are answered at once, and every subset of them was tried |
| Depth first. A read is taken as soon as it fits, and no order may replace a value that a later answer needs, since each edit writes a value of its own | Gave up in 2 of 419, where it chained dozens of unanswered edits before it tried the right one |
| **The same, but each answer is explained by as few other requests as will do** | Has not given up since |

A test compares it with trying every order, on 1,000 random histories. The audit has a second checker, in Python, since it shares no code with tickrec.

## What it found in the ledger

| What happened | Why |
|---|---|
| After most disks were replaced, acknowledged edits came back in another order | The empty recorders founded a ledger within 25 ms. Its founder's calendar was slow, so it counted as the older one and won |
| A backup took live marks and a keeper's seat | It held no mark yet, so it passed for an empty recorder |
| A hold with two copies was enrolled | A fenced backup's copy counted as the third |
| Marks that were lost stayed `unreachable`, and gateways waited for ever | Deleted backups lived on in recorders' lists of neighbours |
| A full ledger refused the releases that would have made room | A release first enrolled its marks |
| An edit that had been given up won over two later ones, which were acknowledged | All three waited out an outage. The first was judged first, and the others were put before it |
| With no quorum, a restarted recorder took no mark | It waited to hear any other server, and asked only its five neighbours, which were down |
| A purged mark was unknown, or out of reach for good | Its holders had lost their disks, and the look-up did not ask the ledger |
| A purged mark was shown as held and unedited, in an answer that claimed to be 0.3 s old | The gateway had just taken a snapshot, which names no purges |
| A damaged backup stood for leader | The one record that said where it belongs was unreadable |
| An edit was refused for the value that its maker had just been shown | The answer's version was taken before its content |

The checks were wrong about as often. An autopsy's recorder acted on its own copy of the ledger, and so found purges that were not on the disk. A second
release of a binned mark was taken to start its time anew. And the audit read "nothing was changed" as true of a command, where only one of two gateways had said it.

## What it does not try

Every backup wakes at an address of its own, so one that still advertises the live address is not covered. Nor are a founding among faults, tokens that expire,
or revoked certificates. An edit with no version is judged only from its last arrival: in one seed the network repeated one 3 s late, and it undid a later edit.

## Mutants

Rules 24 to 31 have 17 mutants. Each was caught by a violation of its own rule, 15 of them within six seeds and the other two at seed 21.

There were 23 by 7fe8b3a0, and 20 were tried again. Eighteen were caught within 49 seeds, and `rule-27-release` at seed 137.
The other four are now caught too:

| Mutant | What it needed | Seed |
|---|---|--:|
| `rule-30-stranger` | It survived 200 seeds, since a drill's recorder is told to wait before any press reaches it. A drill now starts with 0.2 s of reading a gateway's status | 0 |
| `rule-30-vote` | Its patch had come to match another line, and was aimed again | 0 |
| `rule-31-confirmed` | It failed 3 of 16 seeds, but only by rule 27. A gateway is now started and asked after the quorum is lost | 1 |
| `rule-31-forgotten` | Nothing | 0 |

## On real servers

[The audit's changes run](../tests/audit/README.md#the-changes-run) upgrades six recorders and two gateways from ff0cc037 under load, and then breaks them.
It ran at 8ef6e442 with seed 3, on 32 cores that others kept at a load of about 100.

| | |
|---|--:|
| Changes to three contested marks: made; refused; unanswered | 3,801; 3,410; 942 |
| Reads, all explained by one order | 4,696 |
| Marks saved; lost | 1,500; 0 |
| An edit by HTTP with no fault: median; p99 | 49 ms; 163 ms |
| The slowest edit while one recorder froze or crashed | 1.07 s |

The aim of 50 ms at p99 needs an idle computer to judge. The other runs showed what the design costs. With two of six machines gone, both of them keepers,
no release went through. And a mark in the bin re-runs while a leader is being elected, saying that the ledger did not answer.
