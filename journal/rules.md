# Where a rule lives, and who runs it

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
An incident is stored before it is marked, and counts towards the cap from then on. Its mark's id is a hash of the rule's id, the session and the step.
So a gateway that takes over in between makes the same mark.
At first the hash had the check in place of the rule's id. Two rules with one check then made one mark at once, with different tags, and both counted it.

The row keeps the incidents that lie within a second of unswept steps, so one that spans rounds is one. It also keeps the digest of the check's variables,
which joins rounds as [it joins pieces](sweeps.md). If they do not join, the check plays again from where it began. That is exact, but its cost grows with the square of the session's length.

## What is new

At first, in f14e699d, a session was new if it was live or dated after the rule. So a room whose calendar was behind, and which ended between two rounds, was missed without a word.
So was a session that its machine sent late. Rules were taken out for that.

| Option | Outcome |
|---|---|
| A margin on the date | Not built. Any margin can be too small |
| The recorders' dates of arrival | Not built. Their calendars can be wrong too, and a repair gives an old session a new date |
| The order in which a gateway heard of sessions | Not built. A restart loses it, and that is just when rounds are missed |
| Remember each session that the rule has met, with its length | Chosen. Any other step is new |

It errs only by checking too much: an old session whose recorders were all silent at `rule add` passes for new.

## Bounds

A session with nothing to do takes about 11 bytes of the row, which each round writes whole. A cluster may keep millions, so a rule lists only the 20,000 with the latest dates.
Past those, dates matter again. `rule list` then says how many sessions are left out, and up to which date. That date never goes back, or forgotten sessions would pass for new.
Rows in blocks would lift this bound, and were not built.

The row follows 2,000 sessions in full, and all that are live. Past that it closes finished ones first, and then names waiting steps as not covered.
Steps that workers fail to play in 21 rounds running, or refuse in four, are named in the same way. Rounds with no worker do not count.

## Known weaknesses

- A session that is evicted whole between two rounds leaves no trace.
- Two rules, or a `sweep --mark` and a rule, that mark one incident at the same moment make two marks.
- One noisy room can use up a rule's cap.
- A gateway runs one round at a time, so a slow rule delays the others.

## Under faults

A model that wrote none of this ran three rules for 70 s, six times, on six recorders, two gateways and two workers. It killed, paused and wiped each kind of server,
lost the quorum and rebuilt it, made a gap, filled the disks, and released or purged 44 of the rules' marks.
In every run each step was covered or named as not kept, each mark was at a planted step and re-ran, the cap held, and all 60 presses were saved. It found the double count above.
After the fix it tried again, also with dropped packets and a session that was sent late, and found nothing.

Rules have run only on clusters of a few processes.
