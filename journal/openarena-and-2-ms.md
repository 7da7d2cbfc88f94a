# OpenArena does not always keep the 2 ms

## The question

Two runs on a shared computer had [0 and 1 steps](early-escape.md#the-runs) with over 2 ms added. Was that one step a stall of the machine, or dear by its nature?

## Three traced runs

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
