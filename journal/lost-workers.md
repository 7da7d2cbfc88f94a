# A re-run whose worker goes away

## The problem

The audit's only worker was upgraded, and a re-run through the API got a 503. The gateway tried two workers once each, and never waited. Tests then showed the
rest of the kind:

| Case | Before |
|---|---|
| The only worker restarts | 503, and then 404 for the patched build that it had been sent |
| Five of six workers are killed | 503, unless the sixth was among the first two |
| A worker freezes | The API waited for its timeout of 2 min. A batch was still waiting when we ended it after 8 min |

## The options

| Option | Result |
|---|---|
| The worker finishes its re-runs before it stops | Does nothing for a crash, or for a request that comes during the restart. A re-run may also take 10 min. Not built |
| Callers retry on 503 | Every script would need the loop, and a frozen worker gives no 503 |
| Ask a second worker after a fixed time | A long re-run looks like a frozen one, and would be run twice |
| **Ping the worker while it works, and move on when it is silent or gone** | Chosen, for the API and for batches alike. It costs one round trip before a query, and one each second |

A silent worker keeps its query, since it may only be starved. Three workers at most may fail on one query, because the query may be what kills them.
Workers that are already down do not count. A worker of a95e6c1 refuses the ping as an unknown call, which is answer enough.

The gateway keeps the last four patched builds, and sends one again to a worker that lacks it. A worker's disk would have served a restart, but not a move to another.

## A wrong guess

systemd stops a worker by signalling its players too, and we expected a player's death to be reported as the game's crash. In 60 stops of the whole process group during a
re-run, on one core, the worker never answered first. Nothing was changed for it.
