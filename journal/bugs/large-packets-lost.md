# `status` did not name a recorder that lost only large packets
Kind: hang. State: fixed between recorders.

**Found by** a model tester (large-packets-lost).

**How it showed.** One of three recorders was behind a switch port with an MTU of 1,400. F8 waited. `status` showed all three as up, and warned only of a short mark.

**Cause.** Every check of a link fitted into one small packet. The check that replaces dead connections cannot see it either, since a new connection answers its small request.

**Fix.** Every 20 s a recorder sends the next on the ring a ping of 10 kB. After a loss it sends a small one on another lane, and tries again. Three such losses in a row go into its report, and `status` names the link.

| Option | Why not |
|---|---|
| Pad the gossip | A stuck packet blocks the urgent lane, and the link would flap between silent and well |
| Use the bulk lane | A ping behind a repair's megabytes would be late on a sound, slow link |
| Name one recorder, by ignoring complaints from the accused | It blames the wrong end if only one direction loses, and a machine if the fault is a router's |
| Send smaller segments on a stuck connection | Under congestion that multiplies packets |

**Cost.** Three calls a minute for each recorder. In the simulation of 1,000 machines, the busiest plain recorder has 61 packets a second at rest with it, against a budget of 120.
F8 still waits until the link is mended, and a room's own link is not tested.

**Test.** `PathCheckTest`, and `test_status_names_the_links_of_a_recorder_whose_switch_port_drops_large_packets` in `tests/e2e/cluster/test_forwarded_ports.py`.
