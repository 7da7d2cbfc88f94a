# Searches stayed slow after a fleet's faults had ended
Kind: promise. State: open.

**Found by** the load driver's Recovers gate, in both fleet runs and in two of three playtests on one computer.

**How it showed.** A search's p99 went from 0.15 to 3.2 s on 1,000 machines, and by 4 to 41 ms in the other runs.

**Cause.** Not known for the 1,000 machines, which ran before long searches took turns. It was tried on one busy computer: 8 full recorders, a burst of 400 presses, all gateways paused for 10 s and two machines destroyed. Three runs had those faults, and three had none.

| Search, ms | Median before; after | p99 before; after |
|---|--:|--:|
| With faults | 20; 21, 20; 22, 15; 16 | 29; 35, 33; 42, 19; 30 |
| Without | 21; 23, 18; 22, 15; 15 | 31; 45, 34; 31, 31; 27 |

The gate failed in all three with faults, once on a search, and in one without. The medians moved alike in both, and each p99 is the worst of 40 or 50 searches. So the small failures can be chance, and no lasting slowness showed. Re-runs were slower while the gateways were paused, but the burst and the destroyed machines fell in that time too.

**Fix.** None, since nothing was reproduced. The gate is as it was.

**Cost.** None.

**Test.** None can show it. `tests/simulation/overload_test.cpp` holds 1,000 simulated recorders to the same gate, and passes.
