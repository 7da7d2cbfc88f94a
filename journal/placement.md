# Placing rooms by map without hot spots

## The problem

Three quarters of a reference world is its map, and a recorder stores equal chunks once. So each map that
a recorder meets for the first time costs it about 15 MB, three times a room's own part. But a recorder
has one core, and shares it with rooms, so one that gets three times the average load shows in the p99.
Three gateways place rooms at once, and at the start of a run none knows the others' choices.

## What was tried

`placement-bench` starts 4,000 rooms at once on 1,000 recorders in three zones, through three gateways,
and then replaces each room twice. It counts the maps that a recorder has ever had to store, and the
streams on the busiest one, where the average is 12. Forty maps, equally popular:

| Policy | Maps at the start | Busiest | Maps after two lives | Busiest |
|---|---|---|---|---|
| Random | 10.4 | 23 | 23.8 | 27 |
| By session, least loaded of 18 | 10.4 | 16 | 23.8 | 16 |
| One stretch of the ring for each map, spilling to random recorders (60e9bfe) | 3.7 | 24 | 7.1 | 23 |
| A scattered list for each map, 1.5 times its need | 1.2 | 25 | 1.3 | 22 |
| The same, 3 times (cd506a2) | 1.7 | 21 | 1.9 | 17 |
| **The same, 2.5 times and at least three runs (e3a04f4)** | **1.6** | **20** | **1.8** | **17** |

With popularity by Zipf's law at 1.2, the last gives 1.6 maps and 18 streams. With one map it gives 16.

## What went wrong

The stretch looked right on paper, and its first benchmark, of the start alone, was passable. But forty
stretches at random places leave about a third of the ring uncovered and pile up elsewhere, so a third of
the streams spilled. A spill to a random recorder is a new map there every time, which showed only once
rooms came and went. A list gives each map the same overflow every time.

The first list had a single run of six recorders for a map with few rooms. Giving every room a map of its
own showed the flaw: 45 streams on the busiest. Three runs bring that to 16.

Longer lists trade a few megabytes for an evener load, so we took the load.
