# Pausing for presses, all through a crowd's start

## The problem

[First bases paused for a press](young-rooms.md), yet on 100 one-core machines `playtest.toml`'s first presses took 3 to 17 s to answer.
The uplinks' logs and the code showed four causes.

- **The pauses ran out.** Each base paused for 3 s in all. Forty recorders take 400 rooms' bases for over 20 s, so from about 5 s on nothing gave way.
- **A pause lapsed between a press's messages.** It lasted 200 ms, and three messages of 2 MB take longer on a full core.
- **The recorder on the pressed room's machine did not pause.** It takes 30 rooms' bases, where the machine's own rooms send four.
- **Most slow presses had asked a fourth recorder,** because a ping waited over 300 ms behind their own bytes. That is one more base.

## The roofline

A press sends 20 MB three times. The tunnel, TLS and packing make that about 0.8 s of its machine's core, so 1.4 s beside games that take 40%.
Chunks that its recorders have already, from this room or another on its map, come off that.

## What was built

1. A base may pause for 1 s a MB, from 3 s to 15, but only in its first 20 s. A large waypoint pauses too.
2. The pause lasts up to 600 ms while much of a hold is still to come.
3. A recorder also pauses its senders when a room on its machine is pressed, and a room asks for that as long as it lives, for shortcuts too.
4. A press with a first base is more patient with its recorders: 900 ms for a world of 40 MB.

These are 20 one-core machines with `playtest.toml`'s rooms in proportion: 77 rooms, 8 recorders, and seven presses from 3 s to 18 s. The runs took turns
on the same machines. Cells are the worst acknowledgement and the worst F8-to-rerun, in seconds.

| | First run | Second | Third |
|---|--:|--:|--:|
| Before | 3.1, 4.5 | Started late, and lost | 5.4, 6.8 |
| Changes 1 to 3 | 1.0, 3.3 | | |
| All four | 1.1, 2.7 | 2.0, 4.4 | 1.4, 3.4 |

Changes 1 to 3 were not timed apart. No press asked a fourth recorder once the pauses held, so the worth of the fourth change is only likely.

With [the uplinks' own sessions](giving-way.md) too, the worst were 1.2 and 3.2 s, 1.0 and 3.5, and 1.5 and 4.4.
With 74 of `fleet.toml`'s rooms on 20 recorders, and seven presses from 0.5 s to 15 s:

| Worst acknowledgement, worst F8-to-rerun; late steps | First run | Second | Third |
|---|--:|--:|--:|
| Before | 2.6, 3.7; 1,598 | 2.2, 3.5; 2,496 | 2.2, 2.7; 1,911 |
| After, with those sessions | 2.0, 3.2; 505 | 1.4, 2.3; 700 | 1.6, 2.1; 402 |

Bases still take until 10 to 15 s, since the cores are full. A press after 10 s took up to 0.7 s to answer here, and 1.3 in the playtest. So the target of 100 ms for ordinary presses is still missed.

## What is at risk

Nothing that is acknowledged. A room's log waits behind its first base, so a machine that is lost before that has three copies can take all of the room's
unmarked history. With no presses nearby that time is as before. With presses all the time it is about 30 s, where it was 20: pauses end at 20 s, and the rest takes up to 10.
The crowd's start also lasts longer by its pauses, so more presses meet a room that has no base yet.

## Not built

| Option | Why not |
|---|---|
| A young room's press sends only its seed and log | The mark would be lost if set-up differs on another machine, and no check on this one can rule that out |
| A recorder takes one room's base at a time | It halves the mean time to a first base, but the last room's press still has everything to send, and the worst press is the figure |
