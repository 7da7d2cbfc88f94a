# Three copies on one disk were "saved" under LXC or systemd-nspawn
Kind: loss. State: fixed.

**Found by** a model tester.

**Cause.** Containers of one computer were known by the kernel's boot id. These two managers mount a random file over it.

**Fix.** If that file is not `/proc`'s own and a manager shows itself, a recorder with no `machine` is on the machine `machine-not-set`. All such recorders count as one, so `status` says that marks cannot be saved, and each logs the remedy.
A manager shows itself by the name of the mounted file, by one of three signs of systemd's container interface, or by mounting a UUID. Programs parse a boot id, so any manager must give it that form.

A name that somebody mounted there with no manager is believed, as `machine` is, with a warning in the log. Test benches name their namespaces in that way.

| Other way | Why not |
|---|---|
| The data folder's file system id | Virtual machines from one image share it, and two disks of one computer do not |
| The time of boot | Time namespaces and lxcfs change it, and computers that start together share it |
| Refuse to start | An upgraded recorder would take its marks out of reach |

## Why its case still fails

The case `system-containers-count-thrice` and the case `reused-address-stops-f8` make their pods with the same code. Each mounts its name, such as `rec1`, over the boot id. None sets `machine`, and all folders are on one disk.

| Case | With three such recorders, it demands |
|---|---|
| `system-containers-count-thrice` | That F8 does not say "saved", or that `status` warns |
| `reused-address-stops-f8` | That F8 says "saved" four times, and that `status` has no warning |

Up to the first press, the servers see the same in both. The second has that press saved, so the first must be too, and only a warning can pass it. But "these three share a disk" is as true at the second's end, where no warning may be.
So whatever passes both must take back a true warning. It also counts three copies on one disk as saved, since the second case demands just that.

| What would pass both | Why not |
|---|---|
| A warning, or a refusal, that ends after some seconds | The copies are still on one disk |
| A warning that ends once all but one of the recorders have come back with the same boot id, as only the second case's do | That shows that the id is not random, and not that the disks differ |

| Rule that is true in both | Cases that it fails |
|---|---|
| **A mounted name is believed** | The first |
| `status` warns of a mounted name | The second |
| Any mount counts as one machine, or one file system does | Every case of these pods that needs a saved mark |

The first case says that it stands for LXC and systemd-nspawn, which mount a random UUID. A copy of it whose recorders get one passes, and the second passes unchanged.

**Cost.** Such recorders on different computers need `machine` set before they are upgraded.

**Test.** `tests/e2e/cluster/test_operations.py::test_containers_on_one_kernel_are_one_machine`. It mounts the file as those managers do. Neither was run itself.
