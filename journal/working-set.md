# A working set in place of marks, for long steps

## The problem

[Write marks](write-marks.md) cost in proportion to a step's length. Brawl's collector makes every tenth to twentieth step twice as long as the rest. Marks added
2 ms or more to those, or the step escaped and needed a scan, for which a full core has no time. Four Brawls on a core left 17 of 3,600 steps unhashed.

Unless it says otherwise, a figure here is from one core of a 32-core virtual machine whose other cores were overloaded. Processes that are
compared took turns on that core, step by step, since the same step took from 2 to 7 ms within a minute.

## What marks cost

Brawl's step against the unmarked one, at the median of 300, with warm caches and after 5 ms of sleep:

| The copy has | Warm | Cold |
|---|--:|--:|
| Everything | 17% | 17% |
| No marks at all, only the jumps round each call | 12% | 9% |
| Marks, but makes its own calls (which would put its addresses in the world) | 10% | 7% |
| Neither | 6% | 1% |

So half is the calls. Removing redundant marks could gain only part of the other half, and neighbouring stores and those to the stack have none already.
Leaving out the checks of the stack gained nothing, and leaving out every mark that has no free register gained 3 points. No change to marks would have bounded a long step.

## The roofline

A Brawl step changes 1,150 pages. Marks narrow that to 3.8 MB, which takes 0.2 ms at the speed of a quiet machine's scan and 0.45 ms here. About 58 of the pages
are new, which is 0.25 ms of faults and protection. With checkpoints at 1% and the log at 0.3%:

| | In the step | Hashing | In all, of a core |
|---|--:|--:|--:|
| Marks, at 7 to 17% of a step of 3 to 7 ms | 0.2 to 1.2 ms | 0.2 to 0.45 ms | 2.5 to 6.3% |
| A perfect working set: 4.7 MB, and a listing of 0.08 ms | 0.33 ms | 0.25 to 0.55 ms | 3.0 to 3.9% |

So the aim of 2% is out of reach for both, and 4% needs a machine whose memory is not shared out.

## The contenders

A prototype that protects a page after so many steps without a change, beside marks, for a step of 7 ms. Microseconds added, at the median:

| | In all | Slower game | Listing | Hashing | Protecting | Pages hashed |
|---|--:|--:|--:|--:|--:|--:|
| Marks | 1,543 | 1,134 | | 435 | | |
| Open for 2 steps | 1,196 | 361 | 75 | 614 | 121 | 1,679 |
| 4 | 1,069 | 225 | 80 | 700 | 119 | 1,802 |
| 8 | 1,256 | 194 | 92 | 888 | 116 | 2,034 |
| 16 | 1,555 | 175 | 111 | 1,199 | 109 | 2,468 |

The gain in CPU is modest. What matters is that only 0.3 ms is inside the step, and that it does not grow with the step. But scattered writes need marks,
so a room starts with marks, which tell it for nothing whether its writes are steady. It changes over when they have cost 0.25 ms in two steps in a row.

Which pages to leave open, over 400 to 600 steps:

| Rule | Open | Faults a step; the most |
|---|--:|--:|
| Those that either of the last two steps changed | 1,100 | It escaped within 5 steps |
| Those written in the last 8 steps | 1,769 | 66; 107 |
| Those written in the last 4 to 8 | 1,683 | 76; 169 |
| For one step, or while writes keep coming if the page came back within 8 to 16 | 1,438 | 73; 165 |
| The same within 12 to 24 | 1,526 | 71; 119 |

The last kind is kept, with 10 to 20. Over 20,000 steps it had 1,495 pages open, and never escaped.

## No unhashed step

- A hash of up to 2,816 pages is now finished before the next step, however long that takes. A limit in time had turned a slow machine into lost hashes.
- Brawl still has marks for its first 3 to 10 steps. On a full core, one escape there cost up to twenty hashes, and more time than the marks would have.
  So while a room lacks idle time, ordinary code keeps its marks for 3 ms more. **That gives up the 2 ms, for steps of 12 ms or more on a full core.**
- Finishing every scan before the next step would have made an unhashed step impossible for any game. It would add 20 ms or more to each step of a large
  world that is scanned, so it was not built. A step that rewrites its world on a full core can still go unhashed.

## What was wrong at first

| Fault | Cure |
|---|---|
| Costs timed as a room starts were often half as high again, and kept it to marks for life | The usual costs, unless the machine is three times slower |
| About one room in seven was given only half of its huge pages. Lifting a small page takes 170 ns, against 68, so its escape would not fit, and it kept its marks | Such a world is admitted up to 48 MB. Its sudden rewrite can add 2.6 ms |
| A fixed limit of 224 faults was passed in early steps, by pages that the world had just grown by | As many as fit beside this world's escape: about 440 for Brawl |
| Unused heap was 30,000 small pages of zeroes, and took 3.6 ms to lift | It is mapped as the kernel's huge page of zeroes |
| The fault alarm rang in rooms that had marks, five times in Brawl's first step | It counts only while somebody listens |
| The estimate of what marks add began at zero, and took seconds to reach the truth | It is a plain mean of the first looks |
| Three looks once in about two hundred starts took Brawl for dense code, at 47% | Without idle time, only 58% or more escapes at once |

## All together

`capture-bench`, three runs. First cd953b2 and 74247b5 side by side, fifteen copies at once on an otherwise idle machine. That was before the 3 ms of leeway.

| | Before | With the working set | Fork |
|---|--:|--:|--:|
| Brawl's CPU beside twins, % | 6.7, 6.4, 6.7 | 5.5, 5.0, 5.2 | 11.4, 10.7, 11.3 |
| The same with four times the heap | | 4.9, 4.9, 4.9 | |
| Four Brawls' CPU, each | 6.7, 6.2, 6.7 | 5.2, 5.6, 5.3 | |
| Added to Brawl's median step, µs | 1,932, 1,496, 1,818 | 521, 522, 849 | 3,839, 3,870, 3,565 |
| Its dearest step beside twins | 3,478, 3,409, 3,268 | 2,274, 2,528, 3,180 | 8,603, 8,235, 8,798 |
| Its dearest step by the least of three | 5,643, 4,576, 4,985 | 2,928, 2,046, 3,285 | 9,098, 8,074, 8,598 |
| Its highest price | 1,086, 1,620, 1,675 | 2,041, 2,312, 1,519 | |
| Four Brawls' unhashed steps, of 14,400 | 18, 6, 25 | 4, 57, 12 | |
| The reference room's CPU, %; dearest step | 0.4; 100 to 108 | 0.4; 106 to 131 | |

Then cfcd14c and 4c9687c in turn on the overloaded machine, where four Brawls more than filled their core:

| | Before | After | Fork |
|---|--:|--:|--:|
| Four Brawls' unhashed steps, of 3,600 | 287, 241, 899 | 0, 0, 0 | |
| Beside twins, of 10,800 | | 0, 0, 0 | |
| One Brawl's CPU beside twins, % | | 6.3, 6.2, 6.2 | 12.0, 12.6, 10.2 |
| Its dearest step beside twins, µs | | 2,546, 2,588, 3,434 | 11,632, 10,614, 11,681 |

## Still missed

- **CPU is 5 to 6%, for a target of 4,** and between 1.6 and 2.1 times better than fork. By a profile, hashing takes 2.5 to 3%, since the open pages are seldom in
  the cache. The step is 1.4% longer, and checkpoints and the log take 1.4 to 1.9%. Checkpoints half as often would save about 0.7%, and slow every re-run.
- **Part 1.** The dearest step is now mostly one of the first four, which have marks and cold code. In step 0, marks alone add 1 to 1.5 ms, and looks and hashing the rest.
  Marks that made fewer jumps round calls could save up to half of their part.
- **Part 2** is worse for one Brawl. A step that finishes the last one's hash now reads 6 MB, which is priced at 0.8 to 1.5 ms by itself.
- **Part 4** fails for Brawl, and for its unrecorded control.
