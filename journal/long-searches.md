# Long lists, and large releases

## The problem

On 1,000 machines a search took 3.2 s at p99 after the faults, and a gateway's machine was 39% busy. The guess was the driver, which listed all 53,000 marks again and again.
`gateway-bench --recorders 1000 --rooms 4000 --ended-sessions 10000 --listing` puts such a client beside a fake fleet with 50,000 marks.

## What was tried

These runs shared a computer with a load average of 60 to 120, where one figure could vary fourfold. They chose the changes, and the next section has the result.

| Change | What it did |
|---|---|
| Long searches take turns: one at a time for each token, within a rate | Beside 16 lists, the median short search fell from 1,460 to 113 ms. It did little beside one list, whose pages still took too long |
| A scan walks an array and prefetches, not a tree | A search by three words took 31 ms beside 81, and 23 beside 55 |
| No fast bins in `malloc` | About 40% more marks listed in the same time, but no gain for reports. Not kept |
| Pages of 1,000 for commands | Shorter stalls, but each mark cost as much, and the API's pages must stay whole. Not kept |
| Each mark is serialised as it is summarised | Over half of a page's time had gone to allocating and freeing 25 blocks a mark |
| The API writes a page's JSON on another thread | Not measured |
| A look-up no longer walks the fleet to pick four recorders, nor a search to agree on the time | The first was a quarter of the profile with 100 look-ups a second |

Turns are counted in entries, not in time, so that the simulation sees them too. On a slow machine a token's share is therefore a larger part of the core.

## The result

Three pairs of runs, before (22ac3bd) and after side by side, at a load average of 120 to 140. The gateway is one thread, and was not pinned. Each phase is 15 s,
so the worst of 75 searches stands for a p99.

| | Before | After |
|---|--:|--:|
| Reports, 25 marks and 100 look-ups a second: % of a core | 14, 16, 16 | 8, 10, 9 |
| A search by three words, median, ms | 190, 83, 109 | 49, 24, 35 |
| Beside one list: the worst search for the newest 20, ms | 318, 107, 470 | 108, 52, 175 |
| % of a core | 49, 73, 53 | 32, 22, 34 |
| Beside 16 lists of one token: the worst search, ms | 6,926, 1,389, 3,812 | 255, 36, 91 |
| % of a core | 48, 67, 59 | 25, 15, 27 |

**The guess holds only in part.** One list at a time, as the driver made them, takes most of a gateway's core but delays a search by under half a second. The driver also ran its
searches on the machine that was making and parsing those lists. One `marks --limit 0 --json` of 50,000 takes 2.3 s of CPU and prints 46 MB, which may explain the rest.
The 39% is of a whole machine, which had a recorder and a driver too. Neither figure was measured again on a fleet.
Most of the fall in the first row is probably the look-ups, of which a fleet's gateway gets few. What is left is mostly `malloc` and the kernel, with no one large part.

## A large release

Releasing 50,000 marks on five recorders made the gateway call them all silent, and the command stop half way with "nothing was changed". We suspected a blocked recorder,
then a starved gateway. The cause was a rule for gateways that are away: a recorder starts a new listing once its backlog far outgrows what it holds, which a large release also does.
A recorder that is listing counts as silent. The rule now applies only after a report has failed. The gateway also answered each 200 reported releases with up to 5,000 that the
recorder was about to report, and now names 200 while more is to come.

## A drain that seemed slower

The same script drained a recorder in 27 to 108 s on a busy computer, where one run of a95e6c1 took 14. Three pairs of runs on fresh clusters also looked like a regression:
20, 12 and 27 s for a95e6c1, and 27, 22 and 44 s for 2442d4c. So each version then drained the same 30,000 of 50,000 marks, from copies of folders that a95e6c1 had filled.
They took turns in a rotating order on ten cores, at a load average of 12 to 102.

| | Seconds | Median | The drained recorder wrote, MB |
|---|---|--:|--:|
| a95e6c1 | 43, 39, 38, 18, 22 | 38 | 3 |
| 2442d4c | 43, 22, 36, 28, 37 | 36 | 77 to 81 |
| Compaction put off while holds leave (39cab70, not kept) | 25, 24, 41, 37, 18, 57 | 31 | 18 to 23 |

**No regression shows**, though this noise would hide one of a third. For the same work, a95e6c1's own gateway took from 8.5 to 23 s of CPU. The run of 108 s was not repeated,
and these runs had neither the script's long session nor its large world.

- **The script's drains are not of one size.** a95e6c1 gave the first recorder 29,800 to 30,200 marks in six fills. 2442d4c gave it from 0 to 42,200 in eight, probably because
  rooms of one map now meet on the same recorders while those are not busy.
- **The one new cost in the profile is compaction**, at 22% of the drained recorder's CPU: it rewrites holds that are about to leave. Putting that off saved no time that could be told from the noise.
- Both versions spend about a quarter of their CPU in `malloc` and `free`. The command's question how far it has come reads every mark, which was a quarter of the gateway's work.
- In both, history is copied only once the spare copies have been dropped, 2 to 18 s after the last mark is safe. Copying it first was not tried.
