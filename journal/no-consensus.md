# Why there is no leader and no consensus

This still holds for recordings and F8. Edits, releases, drains and revocations later got [a ledger](ledger-agreement.md).

## The problem

A mark must survive two lost machines, must never be evicted, and should be acknowledged in tens of
milliseconds while recorders crash. The usual answer is a replicated catalogue that says which marks
exist and who holds them.

## Options

**A catalogue in etcd.** Measured with three members of 3.4.23 before the design was fixed:

| Trial | Result |
|---|---|
| A member restarts with an empty or old disk, beside a peer that is behind | All 100 acknowledged keys vanished |
| The leader is killed | Every write stalls 1.0 to 1.5 s (0.24 to 0.4 s when tuned) |
| One quota counter, 100 writers | 92 updates a second, p99 4.1 s |

An old disk is outside Raft's fault model and inside ours. The stall alone uses the whole allowance
for a mark that meets a fault. And whether bytes are held or evicted is decided on the recorder's own
disk in any case, so a catalogue is a second commit that can disagree with the first.

**No agreement at all.** Chosen. It works because no two parties ever decide the same thing:

- A session has one writer for life.
- Objects are named by content and never change.
- What is known of a mark only grows: holds, facts, and at last a tombstone that wins over both.
- Each recorder enforces its own share, so there is no global counter.

A gateway's index is a cache of recorders' inventories. A wrong view of who is alive costs a spare
copy, never a mark, and recording and F8 go on with every gateway down.

## What failed

The first draft of the rules lost marks in a model checker in three ways: a restarted uplink withdrew
a hold that it had acknowledged; an import reused a released id; and a paused recorder dropped its copy
on confirmations that had gone stale. Hence an attempt's outcome is recorded once before it is sent,
ids are never reused, and a spare copy is first marked as leaving and then asks with a fresh nonce.

## The price

"This mark does not exist" is hard to say: only every recorder together knows. A gateway therefore
reports how many recorders it has not heard from, and tombstones are kept for ever.
