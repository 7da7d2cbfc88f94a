# A load driver that cannot flatter

Every published figure comes from `tickrec-load`, so each choice below was made by asking how a bad product
could look good.

## Baseline

The first product with the driver is commit `389ed7a`. It ran `reference.toml` with every key, at
`--scale 0.1` (13 rooms, 5 recorders, 240 s), on a 32-core virtual machine that other builds kept busy (load
average about 33). Every gate held.

| Figure | Result |
|---|---|
| F8-to-rerun | median 792 ms, worst 931 ms, of 45 |
| Of which play, restore and catch-up (medians) | 621, 93 and 6 ms |
| Acknowledgement | median 17 ms, worst 46 ms |
| Patched re-run | median 785 ms, worst 967 ms, of 14 |
| Unmarked restore | median 810 ms, worst 2,870 ms, of 13 |
| Added to a step | median 61 µs, p99.9 408 µs, worst 1,240 µs, of 93,552 |
| Bytes written | 4.6% of naive |

With 45 presses the p99 is simply the worst one. That commit's CPU and memory figures are not comparable with
later ones, for the reasons under "Wrong at first".

The same commit later ran `reference.toml` three times at full size (128 rooms, 12 recorders), on a 32-core
shared-host virtual machine that ran nothing else. The small run had flattered it:

| Figure | Must | Runs 1, 2 and 3 |
|---|--:|--:|
| Tick gate: steps over 2 ms, of about 920,000 | 0 | 136, 0, 157 |
| F8-to-rerun, p99 | 2 s | 1.21, 2.41, 9.01 s |
| Acknowledgement, p99 | 100 ms | 68, 608, 4,740 ms |
| Presses not saved in full | 0.1% | 0.6, 0.2, 3.0% |
| Patched re-run, p99 | 1 s | 1.07, 0.96, 1.22 s |
| Unmarked restore, p99 | 5 s | 3.70, 3.90, 8.28 s |
| Added to a step, p99.9 | 500 µs | 623, 589, 712 µs |
| Unhashed steps | 0 | 19, 7, 2 |
| Bytes written, of naive | 5% | 3.9, 4.0, 3.9% |

The other gates held. The first run started 152 rooms in all, and the others 161.
Those runs alternated with 33aa6af, near release 0.1.0, whose F8-to-rerun was 1.11, 0.93 and 5.32 s at p99, with 1, 1 and 266
steps over 2 ms. In its third run the processors waited 173 s for their host, against 9 and 2 in the others.
[Performance](../docs/performance.md#the-reference-room) has the current comparison.

## Choices

**Power loss is a real file system.** The options were a preloaded library that tracks unsynced writes, a
FUSE file system, and ext4 on a loop device, stopped with the shutdown ioctl that file systems' own tests
use. The first two would be our model of what a disk loses, written by the people who wrote the recorder.
The third is the kernel's and takes 30 lines. Its price is root. A recorder whose `fsync` does nothing loses
its marks on it, which is the proof that it works.

**Partitions are firewall rules on one process.** A namespace for each machine would cut off a room together
with the recorder beside it, and cannot be used between real machines. A proxy would add its own CPU to every
byte. So each process gets a group id of its own, and a rule that exists only during the fault learns its
connections by that. Local packets are dropped as they come in: a drop on the way out is reported to the
sender's TCP, which then would not back off as it does on a silent network.

**One private network, not loopback.** tickrec does not encrypt on loopback, so a run there would have
measured a product that nobody deploys.

**Delay without timers.** Four rooms of 64 bots send 7,680 inputs a second on a one-core machine, and a timer
for each would have made the driver the largest load. Each input carries its arrival time instead, and the
room ignores it until then. A step's 64 datagrams leave in one system call, and each still has its own delay
and loss. Presses are rare, and use real timers.

**A mark's ledger moves at the acknowledgement.** Mirroring it now and then would lose the marks of the last
moments before a machine is destroyed, which are the ones most at risk. The re-run has to be on another
machine anyway, so the message that asks for it also hands the mark over for good.

**"At a fault" is observed, not assumed.** Counting every press during a fault would move almost all of a
fleet's presses out of the strict class, and bury the few that met the fault among them. The driver reads
from `/proc` which rooms are connected to the victim.

**Broken products are made by the linker.** Patches to the source would rot, and switches in it would ship.
`--wrap` replaces single functions from a file in `tests/broken/`, and the build breaks if one is renamed.

## Wrong at first

- Recording CPU was the whole room process less an unrecorded one. The control lasted a second, so its noise
  was as large as the result. The uplink and the SDK's threads are now read directly.
- Memory was the processes' proportional set size, which misses memory files that are not mapped.
- The SDK offers `await_hash` for a server that is behind. Calling it outside the step's timer would hide a
  wait, so the synthetic room does not: it catches up at no more than double speed, recorded or not.
- The "missed page" bug went unnoticed three times: each fixed page that it missed was one that the game
  never writes. The bug was too weak, and now misses one page in 32.
- Ashfall's steps were compared with an unrecorded median, like the synthetic game's. In `faults.toml` that
  gave a median of 0 µs and 303 of 42,897 steps over 2 ms: the game's own variation, in both directions. A twin
  process now plays the same steps unrecorded. The median is then 137 µs, against 12 µs with recording off in
  both. The p99.9 is still the machine's noise: 1,190 µs against 1,110 µs, at a load average of 42.
- The audit took a mark for listed when the gateway listed it as lost. Only the sample of re-runs would have
  noticed. A mark now needs a holder.
- A patched re-run that always failed to start would have passed the Exact gate. It now counts as a wrong
  report if the same mark plays unpatched.

## What it found

The first run with every kind of event counted 98 screenshots offered, 97 stored and none dropped. One had
reached an uplink whose machine was then destroyed, and its client waited for a receipt for ever.

The same workload lost a mark in two runs of about a dozen. In the one that was traced, the mark was saved at
1.4 s, one holder went back to an older disk at 4 s, and the other two were destroyed at 18 s. Repair leaves a
new hold alone for 20 s, so all three copies went inside the minute that repair is given. tickrec promises
two. The test now runs twice: once with the two machines destroyed, and once with the old disk and the
damaged one.

## A repair that nobody could make

`small.toml` once failed in CI with one mark that stayed short of copies. Running it 14 at a time on 32 cores failed 22 runs of 74 in the same
way. We suspected the repairer. But every such mark was a press that had never been acknowledged: the power loss had left presses waiting for a third
recorder, and the `destroy` then took their room and the holders that they had reached. Gateways rightly go on listing a mark that they have seen, and the
driver waited for every listed mark to have three copies.

The first cure (fa0a1aa) left out a mark if no judge's ledger had it and no listing in the 70 s named a surviving holder. That was too weak: a crash's mark is in no
ledger, so recorders that forgot those at a restart failed the old check and passed the new. The mark must now also be a press, `unreachable`, and of a room whose
machine was destroyed (366a58b). One test makes such presses, and another shows that a saved mark with no copy still fails. The workload and its seed are unchanged.

The same overload made faults miss their targets: no holder was back from the power loss, or no press had been answered yet. A fault now waits for its target while the load lasts. That is
looser than failing the run, and `event_delay_ms` shows by how much.
