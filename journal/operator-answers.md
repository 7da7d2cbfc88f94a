# Telling an operator only what is known

An independent check of a95e6c1 found seven ways in which the servers lost data or said something untrue, all under default
settings. None was a race. In each, one machine's view stood in for the cluster's. `src/gateway/operations_test.cpp` has a test of each.

## A drain that was "safe"

A gateway that had only heard *of* a recorder, through its neighbours, counted its marks as none. It said "safe to stop", forgot the
recorder 3 s later, and then said "there is no mark". Looking for the same mistake found four more: a recorder that took a mark while the
gateway was cut off from all three holders; the hour after which any silent recorder was forgotten; history that a recorder listed only after its drain
began, which was never copied; and a short prefix in a release, which could fit another mark than the one out of sight.

| Option | Why not |
|---|---|
| Only a recorder's own report makes it safe | Every dead machine would need `--lost`, and operators would learn to type it without reading |
| Forget it after an hour, and remember the doubt | The doubt would be lost at the gateway's restart |
| **Safe if at most one other machine is silent or lost since its last report** | Chosen. A mark that the gateway has not heard of needs all three holders unheard |

The verdict is stored as a fact, because a later gateway never hears the recorder. The cost is that a large fleet, which always has three machines
down, needs `--lost` for each dead one. Disks put back from old copies do not count as lost here. An existing test expected "safe" with four of six
machines silent at once, which a gateway cannot tell from a partition in which three of them took a mark.

## Age

An age was the gateway's clock less the room's. The present is now the median of the gateway's and the recorders' clocks. The mark's time was harder:

| Option | Why not |
|---|---|
| The uplink corrects its time from the recorders' | It may have heard none when the press comes, and commands and imports make marks too |
| Each copy has its arrival time | A new field on disk, and repair resets it |
| A gateway notes when it first saw the mark | Marks are made with every gateway down |
| **A recorder that disagrees by 2 min stores a fact** | Chosen. It costs nothing while clocks agree, and facts are already repaired |

With an even number of readings a mark must match by both middle ones. So one recorder with a wrong clock can hide its marks from an age filter, which `status`
explains, but never gives one to a release. The first test of this expected too much: if two holders are wiped before their notes are repaired, one note against the room's time leaves the age in doubt, and the later time counts. A mark that a95e6c1 saved with a wrong time cannot be told from an old one.

## Revocation

A revocation was on three machines and a release needs three, so the two need not meet. Now a release asks half the machines, and `revoke`
succeeds if more than half have synced it. A strict majority for releases would stop the last case, an even split, but would also stop releases with three of six
machines down. A lease on the recorders' reports needs no calls, but a gateway that was paused believes in stale reports. Above 15 machines only the 15 with the lowest ids are asked.
`drain --lost` needs no such quorum, or a cluster that lost most of its machines could never release again.

"Half the machines" meant half of those that the gateway knew. A wiped gateway that heard 6 of 20, all neighbours, knew only the next five besides, and so released a new mark for a token that the other 14 had
revoked. It now releases nothing while five machines in a row have never reported, since any number may lie beyond them. The fleet's size on every disk would refuse less, but would need
a rule for shrinking. Three wiped recorders name nobody, so a new gateway that hears only them still takes them for a new cluster.

A hold could be withdrawn by any room with the same token name, and by any engineer, through one recorder. The room needed the hold's id, which
only readers are told. The id is now the hash of a secret, which any recorder can check with no state.

No server lists tokens, so a mistyped id cannot be looked up. Ids are printed with a CRC-16 over the id and the cluster's certificate. The token itself is unchanged, so older servers accept it.

## Room for repair

Repair stopped half way between the share and the eviction line: 67% of a budget. Six full shares of 50% on four machines need 75%. It now goes to the
line itself, 85%, which leaves live sessions the 6% above it. Five machines that lose two need 83%, and a share above about 0.56 does not survive two in six.

On real processes (six recorders of 60 MB, ten synthetic rooms pressing every second until the shares were 85 to 98% full, then two recorders killed; a shared machine):

| | Marks | Short after 30 s | After 60 s | Fullest budget, in marks |
|---|--:|--:|--:|--:|
| a95e6c1, one run | 812 | 211 | 208 | 67% |
| Now, three runs | 730 to 767 | 0 | 0 | 75 to 80% |

Balancing looked only at recorders that can take data, and only while few had room. A recorder over a lowered budget is neither case.

## A copied folder

Refusing the copy needs the gateways to agree on which is the original, and delays an honest move to a new address. An address stored in the folder misses a copy that starts
while the original is down. The copy's data is true, so the gateway only tells each where the other is, and the younger takes a new id.
