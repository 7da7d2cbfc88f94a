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

The same script drains a recorder of its 30,000 marks in 27 to 108 s on a busy computer, where one run of a95e6c1 took 14. The cause was not found. About half of the gateway's work
then is the command's question how far it has come, which reads every mark, but a95e6c1 asked as often.
