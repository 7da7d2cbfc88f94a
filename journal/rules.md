# Where a rule lives, and who runs it

**This is not in the product.** It was built in f14e699d, where its four tests pass, and taken out again. It adds rows to the ledger, came after the last audit, and can miss a room without saying so, as told below.

A rule is a sweep that never ends. It must outlive any server, and need no new program.

| Option | Outcome |
|---|---|
| A command that sweeps in a loop | Not built. It is one more program to keep running |
| Each worker takes a share of the sessions | Not built. Every worker would poll for rules, and they would have to share one cap |
| One row in the ledger, and gateways take turns at it | Chosen. A sweep needs a gateway anyway, and there are few of them |

In a round, a gateway lists the sessions, gives up to five minutes of each to the sweep's own code, and stores the progress. It plays nothing itself.
The pieces have an urgency of their own, below verification, so a standing rule cannot starve the proofs of testers' marks.

## Once, and within the cap

The turn only saves work. Progress names the version that it replaces, so of two gateways one is refused.
An incident is stored before it is marked, and counts towards the cap from then on. Its mark's id is a hash of the check, the session and the step.
So a gateway that takes over in between makes the same mark, and so does a second rule with that check.

The row keeps the incidents that lie within a second of unswept steps, so one that spans rounds is one. It also keeps the digest of the check's variables,
which joins rounds as [it joins pieces](sweeps.md). If they do not join, the check plays again from where it began. That is exact, but its cost grows with the square of the session's length.

## Bounds

The row follows 2,000 sessions, and all that are live. Past that it forgets the oldest, and counts their waiting steps as not covered.
Steps that workers fail to play in 21 rounds running are given up in the same way. Rounds with no worker do not count.

## Known weaknesses

- "From now on" is by calendars. A room whose calendar is behind is missed if it seems to begin before the rule, and ends between two rounds.
- A `sweep --mark` and a rule that mark one incident at the same moment make two marks.
- One noisy room can use up a rule's cap.
- A gateway runs one round at a time, so a slow rule delays the others.

Rules have run only on clusters of a few processes. No test reaches the two bounds above.
