# The 2 ms as a bound, while there is idle time

## The problem

Real games broke the promise. A model reviewer measured 2.1 to 2.5 ms in Brawl's first step, and 3.5 ms as Minetest loaded. The first was cold write marks, which the room took for 0.1 to 0.6 ms.
The second was an escape from [a working set](working-set.md), whose lift grew with the world and was priced too low. And on a full core, steps went unhashed.

All figures here are from a shared 32-core virtual machine with Linux 7.3, at a load of 30 to 60, and are rough.

## Prices

| With cold caches | Was priced at | Linux 6.18, by the reviewer | Here | Now priced at |
|---|--:|--:|--:|--:|
| A counted fault, µs | 2.2 | 2.9 | 1.5 | 2.9 |
| Lifting a page that was huge, ns | 61 to 68 | 107 | 25 warm, about 50 in a room | 111, until timed |
| Lifting a small page, ns | 170 to 244 | | 135 to 370 | 362 |

Here, lifting a page that is open already costs as much as lifting one that is protected. So the reviewer's prototype, which counted protected pages, would be no bound on this kernel. A room now protects whole 2 MiB regions, and lifts only those.

## What was built

1. **A working set protects only what can be lifted in 0.7 ms,** and hashes the rest in idle time. It watches ten steps first, and then takes the quietest regions, two in a step.
2. **Marks stay, with a cautious estimate.** The prototype never ran marks. But scans would cost Minetest 27% of a core, and each new room's first steps a scan on a fleet that starts all at once.
   This replaces [early escapes](early-escape.md), which were rationed and only for servers.
3. **A step finishes the last one's hash,** however long that takes, up to half of the room's time.
4. **`IdleTime` chooses** between that and the cheaper, unbounded way.

## Brawl beside a twin

Each step's median excess over an unrecorded twin on the same core, in 12 or 16 runs of 200 or 300 steps. The reviewer's figures before were 2.1 to 2.5 ms and 5.7%.

| | Dearest step, ms | CPU, % |
|---|--:|--:|
| As kept. The whole world fits the lift on this kernel | 1.1 to 1.5 | 4.8 to 5.3 |
| Lifts are never timed, as if on Linux 6.18. 4,500 pages are hashed after each step | 1.1 to 1.5 | 8.1 to 8.4 |
| 900 scattered writes force an escape, after 340 faults. The twin lacks those writes | 1.5 to 1.8 | |

So timing the lifts gains 3% of a core here. Scattered rooms had 0.8 ms and 3.1%, and sweeps 0.7 ms and 2.6%. The reference room had 0.5% in `capture-bench`, before and after. No step was unhashed.

Minetest with four clients, for 50 s on one core, by the room's own estimate: the worst step had 1.79 ms added, and 0.96 ms without an escape. 0.3.0 had 2.23 ms. One run each.

## What it costs

On a full core a step that is late has a whole scan added, 4 to 8 ms, where it used to lose its hash. Four rooms that rewrite their worlds on one overloaded core had 91 unhashed steps of 2,400, and now have none, but 245 with over 2 ms added.
Four Brawls had 2 and 17 unhashed, and now none. A new room takes its core to have idle time, so on a full one Brawl's first step escapes and its second pays for the scan.

## What failed

- **Timing the lifts of small pages too.** Regions that a server had grown by but never touched were quick, and priced all the others. Minetest then had escapes of 10 ms.
- **A wait of 256 to 8,192 steps on a full core.** Minetest's load filled its core for a moment, and left 1,164 of 1,629 steps without a bound. With 64 to 1,024 it was 123.
- **Taking the time of a late hash off the marks' allowance.** The step then escaped, which made the next hash late too. Four scattered rooms on a core had 17 to 32 such steps.
- **Looks that the timer brought forward** in a step that had been preempted. They are now skipped. We took this for the cause of the last item, and it was not all of it.

## Not tried

The reviewer's interleaved prefetches, which saved 0.6% of a core. A real CPU quota: only the rule has a test.

## Slow steps on a fleet

On 100 one-core machines, 24 of the 89 with rooms had a p99.9 over 0.5 ms. No step of 3.6 million was priced over 137 µs or slept, so none did more. That kernel charges interrupts to whichever thread they meet.
The driver now also reports how much slower the game's fixed arithmetic was in such steps. On this computer its p99 was 282 µs, for 13 times the exposure, beside a p99.9 of 253 µs added: stalls explain that.
