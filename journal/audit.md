# The audit

The simulation and the load driver were written alongside the product, and could share its blind spots.
[tests/audit](../tests/audit/README.md) was written from the requirements, the docs and `--help` alone. It drives
only programs that a user has, and judges afterwards, so a record can be judged again by a better check.

## Runs

Each had 12 machines on one shared 32-core computer, for 240 s. The load average was 30 to 130, but 5 to 10 in the last.
**None was on separate hosts**, since none were available. That mode has only been started over loopback.

| Commit | Seed | `--isolate` | Re-runs | Marks | Mismatches | Marks lost | Steps over 2 ms | Verdict |
|---|---|---|---|---|---|---|---|---|
| Before 6cdefd3 | 1 | No | 14,404 | 3,683 | 0 | 0 | 0 of 82,152 | Failed: finding 1 |
| bf6ad35 | 2 | No | 16,410 | 4,988 | 0 | 0 | 1 of 84,263 | Failed: finding 4 |
| Before 73fb342 | 1 | Yes | 10,713 | 4,562 | 0 | 0 | 0 of 81,800 | Passed |
| 0725a46 | 1 | Yes | 11,732 | 4,686 | 0 | 0 | 4 of 82,262 | Failed: finding 4 |
| Before 028a417 | 1 | Yes | 15,564 | 4,672 | 0 | 0 | 0 of 82,357 | Passed |
| b3f8ce3 | 1 | Yes | 21,574 | 4,890 | 0 | 0 | 0 of 83,609 | Passed |

Only the last two runs re-ran each mark before its release, so "0 lost" is weaker in the others (see below).
At b3f8ce3, which was run once, 1,128 more re-runs did not finish: 173 were refused and 955 could not run.
None of them broke a check.
One more run was void, because the programs were relinked under it. It too had a slow step, of 4.7 ms.

Apart from these, two rooms of 64 players played for ten minutes with every server frozen, and one's uplink was
killed half way. All 42 presses were saved afterwards, and both sessions re-ran from step 0 with no gap.

## Findings

| | What was seen | State |
|---|---|---|
| 1 | Two of six recorders were destroyed and replaced by empty ones. Repair had taken the other four to 110% of their shares, and nothing moved marks off them, so F8 was refused 490 times as "share full" at 74 to 78%. Adding two recorders to four full ones did the same at 67%, for as long as it was watched | Fixed in 2ee29a5 |
| 2 | Steps past the end of a session's log were called a gap | Fixed in 2ee9619 |
| 3 | With its recorders down, a held mark's build was said to be "no longer stored" | Fixed in 2e19180 |
| 4 | On an oversubscribed computer, about one step in 100,000 takes 3 to 7 ms. Most of those that were timed in parts were blocked, with under 0.3 ms of CPU | **Open** |
| 5 | Restarted gateways that heard only two new, empty recorders said "there is no mark" while its holders were down | Fixed in 7945812, which the simulation found first |

For finding 4, 30 recorded rooms ran beside 30 unrecorded ones: 2 of 210,000 recorded steps were blocked for
over 2 ms, and 0 of 210,000 unrecorded. That is too few to be sure that recording is the cause. In one audit,
three rooms on different machines stalled within 3 s, which suggests a cause in the kernel. Page migration was
the first guess, but a later run had 2 million pages migrated and no slow step. The last two runs' passes fix nothing.

## Can it fail?

`python3 tests/audit forge` gives each check a forged record. The short run was also given the five broken
products of `tests/broken`.

| Bug | Caught by |
|---|---|
| Drops an action; misses a written page | `reruns_equal_the_live_room`: 111 of 171, and 127 of 229 |
| Skips the gap check | `reruns_across_a_gap_are_refused`: 22 of 23 |
| Reports the wrong step | `patches_are_reported_at_their_first_step`: 6 of 9 |
| Acknowledges before syncing | **Not at first.** A power loss takes only the last second's marks, and the audit released them before it opened them again. It now re-runs each mark before its release, and keeps any that fails. With `--isolate`, both of two runs then had marks that no longer opened |

## The audit's own mistakes

- It first counted any dropped checkpoint as "dropped before screenshots". All 19 cases were in rooms whose
  uplink the audit had frozen. Those rooms are now left out, and no others.
- `ip netns exec` copies the mounts, which kept a shut-down file system alive through its remount, so no
  recorder came back. `nsenter` does not. That accident is what showed finding 5.
- A room stopped printing a field, and the check of the 2 ms silently looked at nothing. It was noticed
  because a long run fails if any check meets no case.
