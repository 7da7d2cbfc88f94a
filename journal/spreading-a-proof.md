# A proof's plays come from one queue

## The problem

A proof had two ways to play. Without workers, its own cores took tasks as they came free. With workers, those cores stood idle, and each round went out as a batch that waited for its longest share.
`bisect` and the page had no workers for their plays, and an engine that played from step 0 had none either. Nothing could be withdrawn, so a wrong fix waited for every room of another seed.

Ashfall's proof at 15 minutes has about 260 plays and 720,000 steps. Twenty of them have 19,000 to 27,000 steps each, and are 70% of the work.

## The design

| Choice | Also considered | Why |
|---|---|---|
| The caller's threads and the `Crew` draw on one queue | The caller's cores as a worker behind the Crew, as for intervals | Its plays share the learnt laps and the worlds near the bug, and a failed one must come back whole. A message would lose both |
| Workers take the longest plays, and cores the most urgent | One order for both | A share must link the patch and fetch the world, which a short play does not repay. Most wrong fixes fail in the first short plays |
| Half of the idle cores race the workers | Taking a share back once it is overdue | It needs no timer, and costs the fleet nothing. The page's worker would otherwise wait for a share that stands in line behind itself |
| Long plays start once the short ones would no longer fill their time | Always first, or always last | First, a wrong fix waits for a whole session. Last, 15 plays on 12 cores end in a wave of three |
| A batch's case keeps its plays | Spreading those too | Its shares would wait behind the other cases, and each case would probe every worker |

An engine that owns its memory cannot send its world. But the original's plays need none, and nor do those that open a room.

## What went wrong

The first version took 48.7 s on 28 one-core workers, where 12 local cores took 54. That is about twice its longest play.
A one-core worker has two slots, and 56 shares that were dealt together each probed eight workers and often chose the same.
The Crew now counts its own jobs at each worker, gives a proof one for each core, and names the worker itself. That also saves eight probes for each share.

**That was not the cause, or not the only one.** The next run took 52 s, against 58 on 12 cores. In both, the plays took 1.4 to 1.5 times the processor time that they take on 12 cores, since all the workers shared one machine.
A whole session then takes about 35 s, and the 20 long plays leave only nine cores for the short ones. Neither run kept its shares' times, which the report's `pieces` has. Read those first, on separate machines.
In one run with eight workers on a busy machine, each had one share at a time, and nearly always the next within 20 ms.

A profile of one proof on five cores gave 87% of the processor time to the players, and nearly all of that to the game's own code. The 15 other seeds were 55% of the plays' time.
So little can be taken out. On 29 busy cores of one machine the work alone takes 32 s, after the window's 2.7, which is more than the must of 100 workers.
A last run, on a machine with nothing else to do, took 37 s and 640 s of processor time, against a must of 28. The code of proofs had not changed, so the machine's state decides much.

## Not done

- Each share of short plays makes the worlds near the bug again, which is about 1,200 steps. Sending those would save about 4% of the work.
- The longest play is the whole session in a room of another seed, and cannot be split. Recording the original's other seeds once would bring it down to 21 G, and leave the work as it is.
- Each share brings the whole patch, with its debug information, and links it again.
- An interrupted command withdraws nothing. Its shares stand aside after 2 s and are dropped after 15, as any play's are.
