# The rebuilt fleet at full size

**The question.** [0.3.0 collapsed at this size](where-time-goes-0.3.0.md), and [100 machines](fleet-on-100-machines.md) cannot show that. The simulation keeps its budgets at 1,000, but has no real connections,
and no tunnel that delays a first packet for seconds. Does `fleet.toml` hold its gates on 1,000 separate machines that start together, which machines are fullest, and where does a press's time go?

## 500 machines, at 47a5b94c

1,000 were asked for and refused: 500 were the most to be had. So this is one run of `fleet.toml --scale 0.5`, with 2,000 rooms, 25,000 marks and a burst of 250, on one-core virtual machines whose speeds differ by up to two times.
**Every gate held**, without part 3 of Tick. G was 0.62 s. [The limit](where-time-goes-0.3.0.md) is about 0.3 s at the median and 0.8 s at 99%.

Two storms were found in the simulation beforehand, once it had 4,000 rooms and 50,000 marks: holders' news of new marks, and a survey for each room that came back from a partition.
A third was found by reading: the audit's `clients` would have surveyed the fleet for each of its sessions.

| The 99%, or else the figure | The must | Measured |
|---|--:|--:|
| The ledger takes changes, s | 30 | 2.3 |
| Finding a mark, s | 0.3 | **0.61** |
| A search; `status`, s | 1 | 0.24; 0.67 |
| The busiest gateway's idle share, quiet | 50% | 71% |
| Rooms that left a healthy recorder | 2% | 0 |
| Marks verified a second | 30 | 49 |
| F8-to-rerun of all presses, s | 2.5 | **3.8** |
| Ordinary; at a fault; in the burst; in the first 10 s | 1.5; 3; 3; 3 | **1.85; 5.2; 4.9; 4.0** |
| Acknowledgement, s: the same | 0.3; 1; 1; 2 | 0.20; **2.2**; 0.57; **2.9** |
| A room's recording: CPU; memory; bytes against naive | 2%; 80 MB; 5% | 1.6%; 74 MB; 3.3% |
| Late steps after the first 10 s, with no control | 0.2% | **1.1%** |

| Presses, ms | Median | 90% | 99% | Last | Longest phase of the slowest tenth, in |
|---|--:|--:|--:|--:|--:|
| **all: 1707** | 789 | 1930 | 3810 | 23500 | |
| save | 49 | 120 | 1050 | 3110 | 14 |
| command | 15 | 38 | 130 | 456 | 0 |
| find | 96 | 221 | 612 | 1260 | 1 |
| dispatch | 51 | 363 | 1700 | 22400 | 49 |
| restore | 146 | 287 | 614 | 1690 | 9 |
| catch_up | 0 | 43 | 98 | 518 | 0 |
| play | 339 | 796 | 1510 | 2730 | 98 |
| rest | 10 | 25 | 62 | 451 | 0 |
| **in_burst: 220** | 1980 | 2970 | 4920 | 6100 | |
| save | 61 | 218 | 891 | 1070 | 0 |
| command | 30 | 75 | 158 | 169 | 0 |
| find | 191 | 471 | 727 | 837 | 0 |
| dispatch | 354 | 1180 | 3350 | 4780 | 12 |
| restore | 280 | 530 | 1260 | 1530 | 1 |
| catch_up | 40 | 86 | 152 | 518 | 0 |
| play | 813 | 1370 | 1760 | 2730 | 9 |
| rest | 22 | 45 | 137 | 451 | 0 |
| **ordinary: 1404** | 748 | 1080 | 1850 | 23500 | |
| save | 48 | 90 | 227 | 995 | 2 |
| command | 14 | 29 | 120 | 456 | 1 |
| find | 87 | 165 | 344 | 923 | 4 |
| dispatch | 34 | 226 | 502 | 22400 | 11 |
| restore | 138 | 210 | 371 | 1690 | 6 |
| catch_up | 0 | 42 | 85 | 447 | 1 |
| play | 324 | 557 | 918 | 1690 | 116 |
| rest | 9 | 18 | 45 | 121 | 0 |

| Cores, % | games | driver | uplinks | recorder | gateway | worker | plays | others | interrupts | stolen | disk | idle | Packets a second: median; 99% | MB sent a second | Connections |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| events, gateway m497 | 0 | 2 | 0 | 3 | 11 | 0 | 0 | 15 | 4 | 7 | 0 | 61 | 372; 2840 | 0.1; 9.3 | 404; 550 |
| events, seeds with rooms | 33 | 5 | 3 | 2 | 0 | 0 | 0 | 7 | 2 | 4 | 0 | 45 | 192; 747 | 0.3; 6.6 | 152; 247 |
| events, with rooms | 33 | 5 | 3 | 2 | 0 | 0 | 0 | 7 | 2 | 4 | 0 | 45 | 193; 819 | 0.3; 6.6 | 154; 247 |
| events, without rooms | 0 | 2 | 0 | 2 | 0 | 1 | 25 | 10 | 2 | 4 | 0 | 54 | 284; 1620 | 0.0; 4.5 | 260; 424 |
| quiet, gateway m497 | 0 | 2 | 0 | 2 | 8 | 0 | 0 | 11 | 2 | 6 | 0 | 71 | 303; 484 | 0.1; 0.4 | 235; 552 |
| quiet, seeds with rooms | 33 | 5 | 2 | 2 | 0 | 0 | 0 | 7 | 2 | 4 | 0 | 46 | 178; 459 | 0.3; 5.5 | 132; 224 |
| quiet, with rooms | 33 | 5 | 2 | 2 | 0 | 0 | 0 | 6 | 2 | 3 | 0 | 48 | 178; 518 | 0.3; 5.5 | 133; 231 |
| quiet, without rooms | 0 | 2 | 0 | 2 | 0 | 1 | 22 | 9 | 2 | 4 | 0 | 58 | 251; 912 | 0.0; 3.5 | 247; 378 |
| start, with rooms | 35 | 4 | 11 | 5 | 0 | 6 | 2 | 8 | 2 | 5 | 0 | 23 | 236; 1290 | 0.4; 5.3 | 94; 175 |

`others` is mostly the tunnel that carries the machines' packets.

**Why the last were last.** No machine in the middle is full: seeds look like any other machine, and a gateway has 300 packets a second where 0.3.0's had 4,800 among 1,000. The slowest presses are the burst's, which wait for a worker and then share its core.
One quiet press waited 22 s in dispatch. A look-up takes 87 ms at the median where its round trips need about 35, and twice as long in the burst.

A run on 100 machines just before, at f33cefe4, had a median of 0.97 s and a p99 of 3.08, and failed Tick and Recovers. Its hosts took 6% of each core.

## The second run

**The question.** The look-up no longer syncs its cache's folder, callers turn from workers that are taken, and young presses ask a fourth holder early. Is a mark now found in 0.3 s at 99%, and how far does the burst's tail fall? 1,000 machines are asked for again.

1,000 were refused again. This is one run of 75bc25ef on 500 other machines, where G was 0.67 s. The load was also heavier: the driver now plays its patches with default options, so 159 were confirmed from step 0, on the same workers.
So the two runs differ by more than the product, and no change's gain is known by itself. **It failed Tick and Recovers.**

- Tick: at least eight machines had a step priced over 3 ms. The two that were read were step 2, on a full core, finishing a hash of 30 MB. [The bounded step](bounded-step.md) brought that: the run before had none over 0.12 ms, and no unhashed step either.
- Recovers: acknowledgements had a p99 of 137 ms before the faults and 374 after. It is not traced.

| The 99%, or else the figure | The must | 47a5b94c | 75bc25ef |
|---|--:|--:|--:|
| The ledger takes changes, s | 30 | 2.3 | 5.9 |
| Finding a mark, s | 0.3 | **0.61** | **0.77** |
| A search; `status`, s | 1 | 0.24; 0.67 | 0.26; 0.35 |
| The busiest gateway's idle share, quiet | 50% | 71% | **33%**, as its host took 45% |
| Rooms that left a healthy recorder; marks verified a second | 2%; 30 | 0; 49 | 0; 53 |
| F8-to-rerun of all presses, s: median; 99%; last | ; 2.5 | 0.79; **3.8**; 23.5 | 0.97; **3.5**; 4.7 |
| Ordinary; at a fault; in the burst; in the first 10 s | 1.5; 3; 3; 3 | **1.85; 5.2; 4.9; 4.0** | **1.92; 4.4; 3.8; 3.9** |
| Acknowledgement, s: the same | 0.3; 1; 1; 2 | 0.20; **2.2**; 0.57; **2.9** | **0.44; 1.6; 1.3; 3.0** |
| A confirmed pass, beside the presses: median; 99% | | | 6.9; 24 |

| Presses, ms | Median | 90% | 99% | Last | Longest phase of the slowest tenth, in |
|---|--:|--:|--:|--:|--:|
| **all: 1707** | 968 | 2230 | 3510 | 4700 | |
| save | 56 | 169 | 1490 | 3490 | 25 |
| command | 20 | 51 | 175 | 674 | 0 |
| find | 109 | 255 | 767 | 2550 | 8 |
| dispatch | 58 | 471 | 1360 | 2760 | 54 |
| restore | 186 | 402 | 798 | 1770 | 7 |
| catch_up | 0 | 44 | 133 | 267 | 0 |
| play | 396 | 759 | 1470 | 2270 | 77 |
| rest | 12 | 28 | 68 | 385 | 0 |
| **in_burst: 221** | 2280 | 3080 | 3830 | 4700 | |
| save | 72 | 262 | 1300 | 1600 | 3 |
| command | 45 | 121 | 276 | 571 | 0 |
| find | 240 | 555 | 1160 | 1370 | 1 |
| dispatch | 308 | 1230 | 2010 | 2760 | 9 |
| restore | 304 | 601 | 1270 | 1770 | 0 |
| catch_up | 5 | 85 | 185 | 267 | 0 |
| play | 796 | 1380 | 1930 | 2270 | 10 |
| rest | 20 | 46 | 151 | 385 | 0 |
| **ordinary: 1404** | 909 | 1320 | 1920 | 3980 | |
| save | 54 | 116 | 450 | 1220 | 13 |
| command | 19 | 40 | 123 | 674 | 1 |
| find | 99 | 186 | 434 | 2550 | 10 |
| dispatch | 48 | 311 | 689 | 1650 | 24 |
| restore | 174 | 365 | 606 | 932 | 17 |
| catch_up | 0 | 42 | 97 | 207 | 0 |
| play | 380 | 607 | 844 | 1360 | 76 |
| rest | 12 | 23 | 42 | 183 | 0 |

| Cores, % | games | driver | uplinks | recorder | gateway | worker | plays | others | interrupts | stolen | disk | idle | Packets a second: median; 99% | MB sent a second | Connections |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| events, gateway m498 | 0 | 2 | 0 | 2 | 11 | 0 | 0 | 11 | 3 | 48 | 0 | 26 | 290; 1500 | 0.1; 0.6 | 353; 507 |
| events, with rooms | 36 | 6 | 3 | 3 | 0 | 0 | 0 | 8 | 2 | 2 | 0 | 40 | 202; 822 | 0.3; 7.5 | 154; 256 |
| events, without rooms | 0 | 2 | 0 | 2 | 0 | 1 | 34 | 11 | 2 | 4 | 0 | 43 | 275; 1350 | 0.0; 5.1 | 268; 393 |
| quiet, gateway m498 | 0 | 2 | 0 | 2 | 8 | 0 | 0 | 9 | 2 | 45 | 0 | 33 | 246; 373 | 0.1; 0.3 | 221; 518 |
| quiet, with rooms | 36 | 6 | 2 | 2 | 0 | 0 | 0 | 7 | 2 | 2 | 0 | 42 | 186; 530 | 0.3; 5.2 | 133; 248 |
| quiet, without rooms | 0 | 2 | 0 | 2 | 0 | 1 | 28 | 10 | 2 | 4 | 0 | 50 | 256; 882 | 0.0; 4.2 | 250; 342 |
| start, with rooms | 39 | 5 | 9 | 5 | 0 | 3 | 2 | 8 | 2 | 4 | 0 | 22 | 234; 1150 | 0.3; 4.2 | 94; 189 |

**The answers.** Taking the syncs out of the look-up gained nothing that this run can show, so that guess was wrong. The burst's tail in dispatch fell from 3.4 s to 2.0, but its median did not.
**What stands in the way.** Machines with rooms are 40% idle, and a re-run takes 0.97 s of processor time. So the burst's 250 need about 1.2 s of every idle core, after 0.3 s of saving and finding, and they took 2.3 s at the median.
The first 10 s are decided by saving, which takes 3 s for a tenth of the presses.

## The third run

**The question.** [100 machines](tracing-a-press.md#before-the-full-size) now meet the musts for F8-to-rerun. Do 1,000, with the index on disk and recorders that page? And what does `limits.toml` do at that size, where it has never run?

1,000 were refused a third time. This is one run of 2361c78f on 500, where G was 0.64 s, and 159 patches were confirmed beside the presses. The limit is about 0.3 s at the median and 0.8 s at 99%.
[The page of earlier figures](earlier-figures.md#the-fleet-on-the-way-to-040) has it beside the musts. **It failed three gates.**

- Tick: nine machines had a step priced over 1.5 ms. Each that was read was a single scan of 8 to 41 MB, long after its room's start. The p99.9 was 778 µs.
- Recovers: acknowledgements had a p99 of 155 ms before the faults, and 276 after.
- Ran as written: the set-up was given about 100 s, and one disk was then only 98.5% filled.

| Presses, ms | Median | 90% | 99% | Last | Longest phase of the slowest tenth, in |
|---|--:|--:|--:|--:|--:|
| **all: 1707** | 804 | 1820 | 2870 | 4600 | |
| save | 52 | 157 | 785 | 3070 | 13 |
| command | 18 | 42 | 226 | 857 | 1 |
| find | 78 | 170 | 655 | 1760 | 8 |
| dispatch | 34 | 362 | 1110 | 2030 | 58 |
| restore | 158 | 338 | 668 | 2230 | 7 |
| catch_up | 0 | 41 | 91 | 1010 | 0 |
| play | 355 | 695 | 1320 | 1690 | 84 |
| rest | 11 | 23 | 58 | 227 | 0 |
| **at_fault: 33** | 1770 | 2550 | 3320 | 3320 | |
| save | 96 | 484 | 1770 | 1770 | 1 |
| command | 32 | 47 | 165 | 165 | 0 |
| find | 124 | 194 | 312 | 312 | 0 |
| dispatch | 118 | 1030 | 1250 | 1250 | 1 |
| restore | 265 | 595 | 2230 | 2230 | 1 |
| catch_up | 0 | 81 | 231 | 231 | 0 |
| play | 642 | 1150 | 1530 | 1530 | 1 |
| rest | 14 | 22 | 33 | 33 | 0 |
| **at_start: 47** | 1210 | 2570 | 4600 | 4600 | |
| save | 535 | 1970 | 3070 | 3070 | 5 |
| command | 13 | 57 | 292 | 292 | 0 |
| find | 86 | 292 | 1370 | 1370 | 0 |
| dispatch | 15 | 89 | 595 | 595 | 0 |
| restore | 185 | 366 | 766 | 766 | 0 |
| catch_up | 0 | 0 | 0 | 0 | 0 |
| play | 238 | 476 | 658 | 658 | 0 |
| rest | 17 | 32 | 61 | 61 | 0 |
| **in_burst: 226** | 1880 | 2560 | 3290 | 3600 | |
| save | 73 | 297 | 769 | 1750 | 0 |
| command | 34 | 94 | 458 | 569 | 0 |
| find | 151 | 365 | 934 | 1760 | 4 |
| dispatch | 381 | 1070 | 1550 | 2030 | 8 |
| restore | 256 | 523 | 835 | 1780 | 2 |
| catch_up | 0 | 82 | 103 | 179 | 0 |
| play | 706 | 1200 | 1530 | 1690 | 9 |
| rest | 16 | 38 | 97 | 227 | 0 |
| **ordinary: 1401** | 763 | 1080 | 1930 | 2940 | |
| save | 50 | 113 | 324 | 742 | 3 |
| command | 16 | 33 | 109 | 857 | 1 |
| find | 71 | 133 | 256 | 1250 | 7 |
| dispatch | 31 | 244 | 544 | 1120 | 26 |
| restore | 148 | 299 | 557 | 1080 | 22 |
| catch_up | 0 | 40 | 86 | 1010 | 1 |
| play | 340 | 510 | 815 | 1590 | 81 |
| rest | 10 | 19 | 42 | 152 | 0 |

| Cores, % | games | driver | uplinks | recorder | gateway | worker | plays | others | interrupts | stolen | disk | idle | Packets a second: median; 99% | MB sent a second | Connections |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| events, gateway m497 | 0 | 2 | 0 | 3 | 13 | 0 | 0 | 13 | 3 | 1 | 0 | 68 | 390; 1890 | 0.2; 17.6 | 402; 556 |
| events, with rooms | 35 | 6 | 3 | 2 | 0 | 0 | 0 | 7 | 2 | 3 | 0 | 42 | 202; 852 | 0.3; 7.7 | 168; 273 |
| events, without rooms | 0 | 2 | 0 | 2 | 0 | 1 | 32 | 10 | 2 | 4 | 0 | 46 | 282; 1440 | 0.0; 5.7 | 271; 420 |
| quiet, gateway m497 | 0 | 2 | 0 | 2 | 10 | 0 | 0 | 11 | 2 | 1 | 0 | 75 | 325; 547 | 0.1; 2.0 | 341; 558 |
| quiet, with rooms | 35 | 6 | 2 | 2 | 0 | 0 | 0 | 7 | 2 | 2 | 0 | 45 | 188; 546 | 0.3; 5.4 | 154; 257 |
| quiet, without rooms | 0 | 2 | 0 | 2 | 0 | 1 | 26 | 9 | 2 | 3 | 0 | 54 | 251; 885 | 0.0; 4.2 | 265; 392 |
| start, gateway m497 | 0 | 2 | 0 | 10 | 12 | 0 | 0 | 18 | 3 | 1 | 0 | 57 | 787; 2380 | 0.2; 2.4 | 308; 333 |
| start, with rooms | 37 | 5 | 8 | 5 | 0 | 3 | 2 | 8 | 2 | 4 | 0 | 24 | 239; 1130 | 0.3; 4.4 | 158; 257 |
| start, without rooms | 0 | 2 | 0 | 4 | 0 | 2 | 2 | 9 | 2 | 3 | 0 | 74 | 193; 1050 | 0.0; 2.2 | 304; 386 |

**The answers.** The 99% fell from 3.5 s to 2.9, and the burst's median from 2.3 to 1.9. The machines differ from the last run's, so only [the alternating run](tracing-a-press.md#five-changes-each-by-itself) says what a change gains by itself.
Ordinary presses now find their mark in 0.26 s at 99%, and the burst's in 0.93. The last were the burst's, which wait for a core, and the first ten seconds', which wait to be saved.

### The hard cases on 500

One run of `limits.toml --scale 0.5` followed on the same machines, with 3,207 presses. Every re-run was exact, and no mark was lost. **It failed Tick, Recovers and Honest shedding.**

| s: median; 99% | The must, at 99% | F8-to-rerun | Saved |
|---|--:|--:|--:|
| Quiet: heavy rooms | 5.0 | 5.4; **18.1** | 0.09; 0.90 |
| Rooms that drift | 2.9 | 2.3; **8.1** | 0.05; 0.33 |
| Reference rooms | 2.9 | 1.5; **4.9** | 0.05; 0.57 |
| Ten times the presses | 20 | 6.1; **22.8** | 0.08; 0.92 |
| The spike, and its last | 30, and 3 to save | 11.5; 26.8; **65** | 0.20; 2.5; **5.7** |
| A new build | 3 to save | 2.4; 6.7 | 1.1; **5.5** |
| A third of the recorders down | 3 to save | 4.4; **20.2** | 0.13; **5.8**, and one never |

**Honest shedding is new.** Of 602,256 screenshots that were said to be stored, the audit did not list 866, on two machines. [Its queries probably failed](unlisted-screenshots.md), and no loss was found.

## The fourth run

**The question.** Recorders now read large requests off their loop, and raise their priority when they are behind. Young rooms wait longer for late recorders. All three could change the start, when every room and holder makes its first world.
Does `fleet.toml` still hold its gates on 100 machines? If so, what are the release's figures on 1,000, and does `limits.toml` now hold Honest shedding?

On 100 machines, ea07150b met every must for F8-to-rerun and acknowledgements, and the start was no worse. It failed Tick, and Recovers: re-runs had a p99 of 0.88 s before the faults and 1.29 after.

1,000 machines were refused a fourth time. This is one run of ee0ed8ab on 500, where G was 0.66 s and 159 patches were confirmed beside the presses. The limit is about 0.3 s at the median and 0.8 s at 99%.
[The manual](../docs/performance.md#the-fleet) has both runs beside the musts. **It failed Tick and Recovers, and was slower than the third run:** 3.06 s at 99% against 2.87, with 4.0% of steps late against 1.7.
Its hosts took 20% of a core or more in a tenth of all seconds, against 7%. The two ran on different machines, so we cannot say how much of the difference is the product's.

| Presses, ms | Median | 90% | 99% | Last | Longest phase of the slowest tenth, in |
|---|--:|--:|--:|--:|--:|
| **all: 1707** | 850 | 2000 | 3060 | 5290 | |
| save | 55 | 160 | 1060 | 2600 | 17 |
| command | 18 | 64 | 296 | 1220 | 2 |
| find | 95 | 233 | 888 | 2050 | 19 |
| dispatch | 38 | 371 | 1240 | 2130 | 51 |
| restore | 158 | 333 | 728 | 1610 | 8 |
| catch_up | 0 | 43 | 122 | 232 | 0 |
| play | 368 | 714 | 1380 | 1970 | 74 |
| rest | 12 | 28 | 77 | 322 | 0 |
| **at_fault: 29** | 2280 | 3060 | 3800 | 3800 | |
| save | 138 | 1300 | 1590 | 1590 | 0 |
| command | 30 | 126 | 492 | 492 | 0 |
| find | 147 | 511 | 1660 | 1660 | 1 |
| dispatch | 289 | 1160 | 1800 | 1800 | 1 |
| restore | 211 | 477 | 734 | 734 | 0 |
| catch_up | 0 | 89 | 113 | 113 | 0 |
| play | 581 | 994 | 1520 | 1520 | 1 |
| rest | 17 | 39 | 50 | 50 | 0 |
| **at_start: 47** | 931 | 2540 | 5290 | 5290 | |
| save | 194 | 2140 | 2600 | 2600 | 5 |
| command | 11 | 70 | 769 | 769 | 0 |
| find | 95 | 696 | 2050 | 2050 | 0 |
| dispatch | 11 | 44 | 259 | 259 | 0 |
| restore | 145 | 231 | 489 | 489 | 0 |
| catch_up | 0 | 0 | 0 | 0 | 0 |
| play | 239 | 433 | 671 | 671 | 0 |
| rest | 17 | 31 | 67 | 67 | 0 |
| **in_burst: 230** | 2130 | 2900 | 3370 | 3630 | |
| save | 80 | 269 | 1270 | 2510 | 3 |
| command | 41 | 144 | 480 | 616 | 0 |
| find | 194 | 659 | 1440 | 1760 | 5 |
| dispatch | 294 | 1130 | 1670 | 2130 | 7 |
| restore | 257 | 591 | 1040 | 1610 | 0 |
| catch_up | 0 | 87 | 185 | 232 | 0 |
| play | 752 | 1320 | 1740 | 1970 | 8 |
| rest | 19 | 46 | 142 | 322 | 0 |
| **ordinary: 1401** | 803 | 1160 | 1980 | 3030 | |
| save | 53 | 131 | 355 | 571 | 3 |
| command | 17 | 43 | 237 | 1220 | 5 |
| find | 87 | 168 | 544 | 1560 | 14 |
| dispatch | 31 | 257 | 524 | 1830 | 20 |
| restore | 147 | 285 | 552 | 1160 | 21 |
| catch_up | 0 | 41 | 92 | 214 | 0 |
| play | 352 | 514 | 862 | 1220 | 78 |
| rest | 12 | 22 | 62 | 283 | 0 |

| Cores, % | games | driver | uplinks | recorder | gateway | worker | plays | others | interrupts | stolen | disk | idle | Packets a second: median; 99% | MB sent a second | Connections |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| events, gateway m499 | 0 | 2 | 0 | 2 | 14 | 0 | 0 | 13 | 3 | 10 | 0 | 58 | 342; 1910 | 0.1; 10.5 | 407; 659 |
| events, with rooms | 35 | 6 | 3 | 2 | 0 | 0 | 0 | 7 | 2 | 6 | 0 | 40 | 201; 831 | 0.3; 7.8 | 167; 279 |
| events, without rooms | 0 | 2 | 0 | 2 | 0 | 1 | 31 | 11 | 2 | 7 | 0 | 43 | 289; 1570 | 0.0; 6.3 | 269; 463 |
| quiet, gateway m499 | 0 | 2 | 0 | 2 | 10 | 0 | 0 | 11 | 2 | 19 | 0 | 55 | 306; 729 | 0.1; 8.4 | 263; 670 |
| quiet, with rooms | 35 | 5 | 2 | 2 | 0 | 0 | 0 | 6 | 2 | 6 | 0 | 42 | 182; 537 | 0.3; 5.3 | 142; 261 |
| quiet, without rooms | 0 | 2 | 0 | 2 | 0 | 1 | 26 | 10 | 2 | 8 | 0 | 50 | 257; 894 | 0.0; 3.8 | 250; 432 |
| start, gateway m499 | 0 | 2 | 0 | 7 | 10 | 0 | 0 | 14 | 3 | 0 | 0 | 65 | 373; 1400 | 0.1; 0.4 | 148; 185 |
| start, with rooms | 36 | 5 | 8 | 5 | 0 | 3 | 2 | 7 | 2 | 5 | 0 | 26 | 227; 1130 | 0.3; 4.2 | 94; 182 |
| start, without rooms | 0 | 2 | 0 | 5 | 0 | 3 | 3 | 8 | 2 | 6 | 0 | 71 | 160; 1130 | 0.0; 2.6 | 222; 299 |

**Why the last were last.** As before: the burst's presses waited for cores, and the first ten seconds' to be saved and found. No machine in the middle was full.

**What stands in the way.** A burst needs 1.3 s of every spare core, and a press rests on about nine machines, of which a host starves one more often than not. A look-up computes for 15 to 20 ms, at low priority beside rooms.
To move that work from the command to an idle machine with warm connections is the next design to try. Recovers compares a p99 of about 400 presses with one of 230, which a few starved holders decide.

### The hard cases again

`limits.toml --scale 0.5` followed on the same machines. Every re-run was exact, and no mark was lost. **Honest shedding held,** so [the earlier failure](unlisted-screenshots.md) did not come back. It failed Tick and Recovers.

| s: median; 99% | The must, at 99% | F8-to-rerun | Saved |
|---|--:|--:|--:|
| Quiet: heavy rooms | 5.1 | 5.6; **24.4** | 0.11; 0.94 |
| Rooms that drift | 2.9 | 2.6; **14.6** | 0.05; 0.86 |
| Reference rooms | 2.9 | 1.7; **4.4** | 0.05; 0.43 |
| Ten times the presses | 20 | 6.0; **22.0** | 0.08; 0.94 |
| The spike, and its last | 30, and 3 to save | 13.1; 32.4; **43** | 0.21; 2.5; **7.7** |
| A new build | 3 to save | 2.1; 6.8 | 1.2; **4.2** |
| A third of the recorders down | 3 to save | 5.7; **24.5** | 0.16; **5.3**, and one never |

Quiet heavy and drifting presses were worse than before, and so was the dearest re-run's processor time: 26 s against 15.5. The hosts took 45% at 99%, against 23%. [The dealer had changed too](heavy-presses.md#the-playtest-on-100-machines).
295 rooms left a healthy recorder, as 359 had before. That is 15%, where `fleet.toml` may have 2, and is not traced.
