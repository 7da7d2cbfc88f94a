# OpenArena keeps the 2 ms only on a quiet machine

## The question

Two runs on a shared computer had [0 and 1 steps](early-escape.md#the-runs) with over 2 ms added. Was that one step a stall of the machine, or dear by its nature?

## Three runs on a busy machine

`bench/servers/run openarena --skip plain --skip proof` ran three times at ca046e0e, on a 32-core AMD EPYC virtual machine with Linux 6.18 whose host had other tenants.
The number of runs was fixed beforehand. A patch, which was not kept, wrote down the parts of each step's cost. What marks add is the room's own estimate.

A plain server with 16 clients of its own played beside each run. That was meant to be a light load, but a client takes two thirds of a core. So the load was 21 to 24, and **these are not runs on a quiet machine.**

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Steps, all hashed | 18,265 | 18,268 | 18,270 |
| With over 2 ms added | **104** | **41** | **38** |
| Added, ms: p50; p99.9; worst | 0.65; **4.8**; 17.6 | 0.68; **2.3**; 5.8 | 0.67; **2.2**; 8.4 |
| The change of map, ms | Not printed | **2.45** | **2.41** |
| Escapes from marks | 380 | 345 | 346 |
| Late steps | 211 | 50 | 39 |
| Seconds that the cores waited for the host's, of 20,000 | 3,036 | 928 | 693 |
| Share of a core, %: plain; recorded | 18.3; 14.7 | 19.3; 15.3 | 19.2; 15.1 |
| Processor ms in 33 ms, p99: plain; recorded | 13.2; 21.5 | 11.9; 23.7 | 11.9; 23.8 |

Each mark re-ran identically. The 15 dearest steps of each run were of three kinds:

| Kind | Of the 45 | What it did |
|---|--:|---|
| The change of map | 2 | Marks added 1.5 to 1.6 ms, and logging 1.6 MB of files 0.6 to 0.7 ms |
| A step of 5 to 21 ms that escaped late | 3 | Marks added 1.7 to 2.7 ms |
| A step whose end was slow | 40 | The end took 1.6 to 17 ms, for at most 1.6 MB and 10 page faults |

## The change of map

It was dear by its nature. [Early escapes](early-escape.md) are rationed to one needless one in 64 steps. On a busy machine many ordinary steps take 5 ms, and use up that ration.
The change of map then kept its marks until an escape was sure, and logged its files on top.

So a step that has logged a reading of 4 KiB or more now has 16 more early escapes to draw on. In the long run, needless ones are still one in 64 steps.
In a trial with one client and the ration kept empty, the change of map had 2.19, 2.33 and 2.14 ms added before, and 1.60, 1.56 and 1.49 ms after. The step of 2.3 ms in the question fits this, but was not traced.

A smaller allowance for every step was not tried. More ordinary steps would escape, and each escape costs a scan of the 170 MB world.

## Three runs on a quiet machine

These are runs of 5cf22b9c, which has that change, on the same kind of machine with no second match. The load was 8 to 11. Their number was fixed beforehand, and each had `--seconds 300`, **half the usual length.**
The code, the load and the host all differ from the runs above, so the gain is not the change's alone. As a control for stalls, 0.25 ms of arithmetic was timed before each step.

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Steps, all hashed | 9,274 | 9,260 | 9,263 |
| With over 2 ms added | 0 | 0 | 0 |
| With over 1.5 ms added | 9 | 9 | 4 |
| Added, ms: p50; p99.9; worst | 0.59; 1.49; 1.92 | 0.57; 1.49; 1.97 | 0.60; 1.42; 1.98 |
| The change of map, ms | 1.64 | 1.68 | 1.69 |
| The control's worst, ms | 1.0 | 1.8 | 0.9 |
| Escapes from marks | 72 | 52 | 52 |
| Late steps | 9 | 10 | 10 |
| Seconds that the cores waited for the host's, of 10,300 | 34 | 5 | 5 |
| Share of a core, % | 11.6 | 11.0 | 11.2 |

Each mark re-ran identically. By the parts of [the Tick gate](../docs/internals/tick-gate.md):

| Part | In these runs |
|---|---|
| 1. No step is slow by its nature | **Missed.** The change of map's least of three is 1.64 ms, for a limit of 1.5 |
| 2. No step does too much | Not judged, since system calls and sleeps were not counted. From step 2 on, faults at 2.3 µs and bytes at 166 µs a megabyte come to at most 1.2 ms, and to 0.4 ms at the change of map. That step also reads the clock up to 900 times, to time its log |
| 3. No more slow steps | Not judged: no server was padded as a control |
| 4. The margin is wide | Held, by 6 µs |

## Still open

- Slow ends of steps came where the cores waited for their host, so we take them for stalls. The busy runs had no control to show that.
- An ordinary step of 3 to 5 ms sometimes has 1.5 to 1.7 ms of marks by the room's estimate. That estimate rests on a few looks, and has not been compared with an unrecorded twin of this server.
- Minetest at 5cf22b9c, with three clients for two minutes at a load of 125, had 2 of 4,212 steps over 2 ms, and none unhashed. Both escaped from a working set as it loaded, and had 2.1 and 2.4 ms added.
