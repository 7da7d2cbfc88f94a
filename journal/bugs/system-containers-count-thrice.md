# Three copies on one disk were "saved" under LXC or systemd-nspawn
Kind: loss. State: fixed.

**Found by** a model tester.

**Cause.** Containers of one computer were known by the kernel's boot id. These two managers mount a random file over it.

**Fix.** If that file is not `/proc`'s own and a manager shows itself, a recorder with no `machine` is on the machine `machine-not-set`. All such recorders count as one, so `status` says that marks cannot be saved, and each logs the remedy.
A manager shows itself by the name of the mounted file, or by one of three signs of systemd's container interface.

A boot id that somebody mounted with no manager is believed, with a warning in the log. Test benches name their namespaces in that way.

| Other way | Why not |
|---|---|
| The data folder's file system id | Virtual machines from one image share it, and two disks of one computer do not |
| The time of boot | Time namespaces and lxcfs change it, and computers that start together share it |
| Refuse to start | An upgraded recorder would take its marks out of reach |

**Cost.** Such recorders on different computers need `machine` set before they are upgraded.

**Test.** `tests/e2e/cluster/test_operations.py::test_containers_on_one_kernel_are_one_machine`. It mounts the file as those managers do. Neither was run itself.
