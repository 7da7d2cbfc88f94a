# The rebuilt fleet on 100 machines

**The question.** The simulation prices packets, but not a core that four rooms, a recorder, a worker and a tunnel share. With delegates, leases, segments and recipes in place, where does a press's time go
on such machines, and what fills them? 100 machines are the fewest on which 0.3.0 was measured: [a p99 of 12.8 s](where-time-goes-0.3.0.md). They cannot show the collapse, only what would be in the way after it.
