# What the simulation found

A mark that is lost once in a thousand failures would never show in tests on real processes, and could not
be debugged if it did. So the services run unchanged on simulated machines, where a seed repeats exactly.

## Bugs in the system

No seed lost an acknowledged mark. What it found was answers that were wrong, or too confident.

| What happened | Why | Fixed in |
|---|---|---|
| A mark was acknowledged in one zone | The uplink had heard of only one, or asked a gateway that had | 03b9554, 0115958, e1e61bb |
| An empty gateway said that an acknowledged mark did not exist | It had never heard of the mark's holders. Recorders now remember neighbours | d8b811a, 0ecb025 |
| The same, in 1 seed of 2,000 | The only recorder that it had heard had an empty disk, and so no neighbours | 7945812 |
| A spare copy was ordered dropped for ever | It was the only one in its zone, so its recorder rightly refused | 41864dd |
| A mark of old history was shortened for "a gap" | A fetch that timed out was taken for an eviction | 7d5338c |
| The same was refused | Three machines were silent, and the gateway did not know that they had the session | 7945812 |
| Held steps were said to be evicted | The only copy in reach was rotten, and unheard recorders were counted only if a piece was missing from the start | d872234 |
| Presses between two gaps were refused | A frozen uplink read both gaps at once, and cut a base only after the second | 7df6b98 |

## The first referee was too kind

It passed 400 seeds of 400. Read against the rules, it had these holes, closed in bd9ba87 and 3b8bbe5.

| It | Now |
|---|---|
| Believed the gateways about copies, and stopped asking once any share had been full | Boots a recorder on each disk. Only a repair refused in the last 20 s is an excuse |
| Counted a dropped spare as a copy, since the drop is not synced | Reads the disks as they are |
| Excused a machine for ever once its bytes were damaged, and always restarted it | Excuses it until a restart or the calm minute. Half the time, only the scrub can find the damage |
| Let any harmed machine stand in for a missing tombstone | Needs three confirmations, each of them synced |
| Took any three "held" for an acknowledgement | Needs one hold that is not withdrawn, and covers the steps |
| Accepted "held" beside a tombstone, and never looked at withdrawals or restarts | Checks rules 11, 12 and 15 on each reply |
| Counted a budget in bytes | Counts blocks. A recorder with a fifth too much had passed 400 seeds |

The rule 13 check applies only to a recorder's first "held" for a hold. That is right: a repeat must get the
same answer, even if repair has since filled the share.

The new checks were wrong three times. One counted a dead record, which only a restart would revive, as a copy
of a released mark. Twice, one overlooked a recorder that had synced a hold and died before it could answer.

Counting what is reached showed another hole: marks that were meant to race eviction never met it in 100 seeds,
even with junk timed to arrive within milliseconds. Lead-up holds pin most history, and one recorder's
reservation saves an object for all. `--races` therefore ends a session, freezes the command after its look-up,
and floods every recorder. That overtook 38 marks in 12 seeds. It does the same to a repair, by freezing its source
once the target has said what it lacks.

The same went for a release that only a stale recorder outlives. Switching every server off and on at random found it in none of
400 seeds, so one fault now sets it up on purpose.

## Mutants

Passing says little unless the simulation can fail. At ce7cdc9, `tests/simulation/mutate` caught all 28 mutants,
each by a violation of its own rule. Twenty-six fell within the first six seeds. A scrub that reads nothing took
until seed 22, and a repair's copy that counts towards an acknowledgement until seed 81.

Later, recorders came to refuse a room's release, and the mutant that turns a withdrawal into one survived 550 seeds: it no longer
broke the rule. It now removes that check too. With one more mutant, for a new gateway that shows a released mark, all 29 were caught
at 0089994.

## A referee that asked too late

Four of 3,000 seeds (450, 851, 921 and 2968) reported a released mark that opened on one holder's word. Each opened with the warning, on a holder that had been cut off from the
release while every tombstone was silent, which [the design allows](directory.md). The referee excused that only if a gateway had vouched for the holder since its latest start. In three seeds the holder had been vouched for
when it answered, and restarted before the look-up ended. In the fourth it had run throughout since it got the mark from its maker.

The referee now judges the holder at the instant of its answer, from the wires and not from what it claims. A holder that gave no answer to that look-up no longer excuses it.
A new mutant, which takes an unsure holder's word, is caught at seed 20.

## Cost

About 45% of a seed is booting recorders on copies of disks, and a quarter of all the time is in `malloc`.
Preloading mimalloc cut six seeds from 8.1 s to 5.2 s of CPU, which did not seem worth a dependency. Tuning
glibc's cache gained nothing. Reading the folder's format in the referee would be faster, but would test a second
reader instead of the real one.

## Results

Seeds 0 to 9,999 passed with the fixes above, on the code just before ce7cdc9, in 20 minutes on 10 to 12 jobs of
a busy machine. Seeds 0 to 499 of `--races` passed just before 64a698a. The large studio has been run with seed 1 only.

Seeds 0 to 9,999 passed again at b3f8ce3, in one run of 9 minutes on 16 jobs. Seeds 0 to 199 of `--races` passed at
ae5aa8a.
