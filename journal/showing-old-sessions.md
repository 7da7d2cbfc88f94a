# Showing an old session

## The problem

`tickrec show SESSION` costs more the older the session is. Its summary comes from the gateway's index, at a
fixed cost. Its list of drops does not: a report names only the drops since the one before, so `show` reads them
all. To find them it asks for every piece of the session, since `LocateSteps` cannot ask for one kind. Three
recorders each list every run of the log, and the gateway merges the lists.

Processor time for one `show --json`, in ms, as the mean of 20 on a heavily loaded machine. The sessions are
those of `bench/large/run`, and none had a drop.

| Session | Command | Gateway | Recorders together |
|---|--:|--:|--:|
| 6 minutes | 6 | 3 | 5 |
| 1 hour | 15 | 32 | 42 |
| 8 hours | 43 | 301 | 267 |

That is nearly all listing. These rooms are unpaced and reports go by the clock, so the longest has about a
dozen. A real one would have 2,880 to fetch as well, and its clients' frames and screenshots to list.

## Options

| Option | Verdict |
|---|---|
| Ask for reports only | Shorter lists, but still 360 reports an hour. Servers at 9acff06 would ignore the request's new field |
| Skip the search if the newest report's totals are zero | One drop brings the whole cost back. At 9acff06 no total counts log that the uplink shed, so it could not be used for those rooms without hiding a gap |
| Bisect the reports by their totals | The same missing total. Each probe is a round trip, and may land on evicted steps |
| Show only recent drops | Changes the output, which promises every drop |
| Link each report to the last one with drops | Costs only as much as there are drops to show. It changes a stored format, needs a way past evicted reports, and does nothing for sessions already recorded |

## The choice

At first it stayed as it was. Each cure changes the output or a stored format.

## Later: the newest report sums up the rest

Every report now also carries the number of earlier drops, and the last 20. The gateway already has the newest report,
so `show` asks no recorder. It prints 20 drops, as it did, but the last and not the first. Wall time of `show --json` in ms, as the mean
of 20 on a shared machine, with the servers' processor time in brackets:

| Session | a95e6c1's command | Now |
|---|--:|--:|
| 6 minutes | 18 (3) | 13 (1) |
| 2 hours | 87 (69) | 12 (under 1) |

Two cases still read every report: a session from an older uplink, and `--json` with over 20 earlier drops, which promises them all.
