# Unsent sessions, routine stops and floods

Four ways to lose a mark on the room's side, all under default settings. An outside check found them.

## A room crashes during an outage

The spool is a memory file. Once the room had died only the uplink held it, so a SIGTERM or a kill lost 32 of 32 crash
marks. So did an outage of over 15 minutes, and a crash of the uplink.

| Option | Why not |
|---|---|
| Always spool on the disk | Every room would write its bases twice, for a rare case |
| Move the spool to the disk at the room's end, and go on in it | It reuses space and is never synced, so a power loss leaves slots that point at other values |
| Write an export | It has no place for a pending press, and importing makes a new id |
| **A checksummed copy of the spool, which a new uplink loads** | Chosen. A restart already carries on from a spool, so there is no second way of saving a mark |

These were weighed, not measured. The copy goes stale, since its uplink lives on. That matters once: the copy may call an
attempt undecided that was later acknowledged, and a reader that met a full share would withdraw it, against rule 11. So a reader
drops the attempt and draws a new hold id. The price is a spare hold.

The sender is a process of its own, one for each token on a machine. Inside a live room's uplink, a large or bad file
would have put that room at risk. Files never expire, since that would rest on one clock.

A guardian process could restart an uplink after its room. It would be one more process for each of 4,000 rooms, and would undo an
operator's `kill -9`. Instead a crashing uplink calls `execve` from its signal handler, and keeps its descriptors.

Still lost: what is pending when a room and its uplink are killed in the same instant. Closing that means writing while the room
runs, and a lock that tells a dead room from one whose uplink is restarting.

## Routine stops used up the crash marks

SIGTERM, SIGKILL, `exit()` in a step and a game's exception all read "killed", and shared three marks in ten minutes with real crashes.
Counting each kind apart was not enough: without a handler SIGTERM looks like SIGKILL, so three stops would still have hidden an
out-of-memory kill. The SDK now handles the three stop signals where the server does not, and a stop makes no mark. Its handler
does nothing when a later handler chains to it, or such a server would die of a signal that it meant to survive.

## Two presses taken for one

A mark's id came from the client, its count and the step. In a paused room a second tester can have all three. The id now comes
from the whole press and, if that names nobody, from how often its client has joined. The same press, sent again after its mark was
released, still gets its first answer: that was true of it, and asking the recorders again would cost a second hold for every late repeat.

## Floods

A plain limit on the rate would have refused the load driver's prefill, which is 200 marks by one bot in a room, and a workload's
burst. So nothing is refused while there is room. For pending presses, a tester may not have more places than are left.
For the share, the uplink could have refused by the fullness in its last reply, but a refused press brings no new reading, so a release
would never have been noticed. A flooder's holds instead ask recorders to stop early, with the field that moving a copy already used. Older recorders
ignore it. One who floods from a new room every ten presses is not caught.

The first try allowed a burst of 30 and left shortcuts unlimited. On recorders of 30 MB, 37 marks then filled three shares to 98%, and a
new room was refused. With a burst of ten and shortcuts stopped at 90%, it still was: two other testers' marks and
shortcuts took the 5% that was left. One low limit would refuse a merely busy tester with a third of the share free, so there are two:
85% above a press a minute, and 65% above one in 5 s.

A flooder at first waited like anybody else: for a silent recorder that might have room, and for repair to fill an emptied one. The audit saw such refusals take
3 to 20 s, and two then said "share full" at 79%, since the uplink's own sum had just reached 80. A flooder is now refused as soon as the recorders that answer
leave it no room, and is told "share full" only from 90%. The price is a few refusals that a wait would have turned into marks.

## Linux before 6.9

Kernel commit 2c7ad9a590d1 (read in its 6.8-stable posting) says that PAGEMAP_SCAN's two fast paths tested the bit of a present
page on swap and migration entries too, where it means something else. Those are the paths that protect pages and list written ones here. It
was not reproduced: no such kernel was at hand. A 6.8 with the backport cannot be told by its name, so it scans too.
