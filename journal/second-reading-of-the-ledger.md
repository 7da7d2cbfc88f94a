# A second reading of the ledger

The ledger replaced many fault tests, and its authors could have eased them without noticing. So a model that wrote none of it ran 7b81aa5e by the manual,
and read the changes since ff0cc037 to the existing tests of the cluster, the uplink, the page, the simulation, the audit and the model. It did not run the simulation, the audit or the mutants.

## On running clusters

These went as the manual says, on one to nine recorders:

- `up` and `down`, on other ports and on a folder of ff0cc037.
- Moves of one recorder and of all, also one at a time, and a swap of two addresses. A backup at a new address. A lost zone.
- An undo after every holder was drained, and new marks on disks that the bin had filled.
- F8 and re-runs with no quorum and no gateway, and then a rebuild. Revocations, also of the servers' own file.
- An upgrade with a recorder that was dead, drained or wiped.

With 20 of 1,000 recorders dead, every everyday command worked, and none took over 0.46 s. These did not go well, and all were tried again after their fixes:

| Find | Since |
|---|---|
| A purge by filter destroyed a mark whose disks were only not mounted. ff0cc037 [kept it](bugs/absent-disk-lets-filter-release.md) | Fixed in 568b4c8b |
| Until the last recorder was upgraded, a new gateway showed no edits, and exports lacked them. ff0cc037's command gave no warning | Fixed in 568b4c8b |
| Once every keeper was restored from a backup, a running gateway called its lost rows confirmed, and edits were refused or not shown | Fixed in c7bc3d3e |
| With one of three machines dead and another added, its drain was refused, in 2 runs of 6 | Fixed in 0e16497e: 0 of 6 |
| An undo by filter exited 0, and left out that 7 of its 12 marks had been purged | Fixed in 568b4c8b |
| A backup that advertises the live address was not fenced. Lists called a sound mark `lost` every other second, as ff0cc037's do. No release by state took it | Fixed in c7bc3d3e |
| With a full bin and no quorum, a press was refused only after 10 s | Fixed in 2217df22: two refusals took 0.8 and 0.4 s, with the room's start |

## The changed tests

No seed was changed, and no fault was taken out of the simulation's or the audit's old schedules. The tests of old disks, late changes and ages are stricter than before.

| Eased | Fair? |
|---|---|
| Many clusters have nine machines for seven, or lose them one at a time, or get more of them back. An undo of a drain with half dead now needs a rebuild | Yes. It is the quorum's price, which the changelog states. Small clusters are less available for changes than they were |
| "Must not open" became "must say that it is not confirmed" | Yes, by rule 31 |
| A filter may take a mark whose last disk is not mounted, if an undo then works | **No.** A fixed loss's test was turned round. It is the first find above. The test is back, and now tries a purge too |
| The audit excuses an unconfirmed re-run of a released mark during any fault | **No.** Only a fault that can hide the quorum should. eb4eddfc narrowed it to those |
| `ADiskThatHangs…` hangs one disk, where it hung four | **No.** Nine keepers allow three, which it now hangs |
| `TwoGatewaysDoNotBothGet…` cuts one gateway off from every first recorder | Weak. The two may never race. It now also holds both proposals back until each has been made |
| After a move, the simulation gives a refusal 4 s in place of 1 | Yes. The scenario is new, and a saved press still has 1 s |
| The first press that is larger than any before is refused as `shares_uneven`, where a failing test wanted it saved | Yes for the wrong answer. The press is still refused |
| The failing test of screenshots on a lost machine is gone | Yes. They were never promised, and a kill has a test of its own |
| Tests of evicted starts set `start_share=0`, and those of full disks fill them with log | Yes. Their assertions stand |

The authors' own accounts left out the 4 s, the single hung disk, that `shares_uneven` counts as a full share in the audit and the simulation,
that a seed's fingerprint takes only the size of three more replies, and that `LateEdit.IsNotStored` has no successor. The API's page does say that such an edit may still take effect.

## The rows of ff0cc037 on lost data and access

| Row | Its test | Ended? |
|---|---|---|
| Three on ages and wrong clocks | Pass, some on nine machines | Yes |
| An edit, a release or a revocation that old disks hide: three rows | Replaced by stricter ones, which pass | Yes, for two bad disks |
| Slow repair with no gateway | Passes unchanged | Yes |
| A release that is cut off halfway | Replaced, and passes | Yes |
| Rival edits on recorders of e554561 | Replaced, and passes | Yes. Changes wait for the upgrade |
| A room that is killed with its uplink: two rows | Pass | Yes, if its folder outlives it. A lost machine cannot be helped, since no step may wait for the network |
| Rooms that share a token | Passes, and is stricter | Yes, once rooms and recorders are new |
| `--serve` on an old import | Passes | Yes |
| A recorder that never hears of its drain | Passes unchanged | Not if it reaches only servers that are cut off. [The argument](bin-and-fence.md) holds: F8 must go on |
| An expired token on a slow clock | Passes unchanged | For changes. A server that hears nobody can still let it read, and cannot know better |
| A late edit | Passes unchanged | Not if it has no version and its first byte is late too. [The argument](changes-in-the-ledger.md) holds |
| A released mark that re-runs while cut off | Now wants a warning | No. The argument holds, and the answer is now true |
| A backup with the live settings | Passes for a recorder. Eased for a gateway | The argument holds for a gateway. It does not cover a recorder that advertises the live address, which could call that address and find another there |
| Silent damage to a large disk | Still fails | No. [The argument](one-repair-planner.md) holds. Its shorter times are worked out, and not measured |
