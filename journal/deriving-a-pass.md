# A pass is derived from the steps that were covered

**The problem.** A blank `Report` was `identical`, and each later call added a difference or a doubt. So any path that forgot to play or to compare a step passed.
A model reviewer found that by reading. The report of a patch that plays alone, for `bisect`, really did say `identical`, and only its callers knew not to ask.

| Option | |
|---|---|
| Start a report with a doubt, and clear it at the end | One forgotten step still passes |
| Assert that the play reached the last step | It ends a worker, and says nothing of pieces that are joined |
| **Keep the steps that each kind of evidence covers** | Chosen |

A step is covered by its hash, by its values, or, where the live room has no hash, by its messages. Whoever compares a step adds it: a plain run, a pair, a run of intervals, or the join of a worker's piece.
`verdict()` passes only if nothing is left up to the original's stop, and it is `equivalent` exactly if some step went by values. Otherwise the doubt is `uncovered`, which no user should see.

It costs one look at a short list in each step. Confirming by induction can add its intervals to the same list.

**Not derived yet.** A plain run of steps that are all unhashed, and a failure beyond a gap, are still doubted by `run_trial`. A proof's verdict has its own counts.
