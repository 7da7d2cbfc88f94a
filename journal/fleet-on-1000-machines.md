# The rebuilt fleet on 1,000 machines

**The question.** [0.3.0 collapsed at this size](where-time-goes-0.3.0.md), and [100 machines](fleet-on-100-machines.md) cannot show that. The simulation keeps its budgets at 1,000, but has no real connections,
and no tunnel that delays a first packet for seconds. Does `fleet.toml` hold its gates on 1,000 separate machines that start together, which machines are fullest, and where does a press's time go?
