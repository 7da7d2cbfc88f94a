# Quotas for teams

## The problem

89 test rooms with one mark each filled a share of 0.5 GB, and a person's F8 was then refused, though the tests had a token of their own.
The only limit was on one tester inside one uplink. A fix had to need no settings, take nothing from a cluster with one token, and work while every gateway is down.

## Whose is a mark?

| Option | Why not |
|---|---|
| A field in the hold | Holds are compared byte for byte, and their makers write them. Older rooms would not, and a room could lie |
| A field in the receipt, passed on by repair | A new format, and marks of 0.3.0 would have no team for good |
| **The digest in the session's id** | Chosen |

A session's id already ends in a digest of its writer's name. So a recorder needs only the list of names, and one SHA-256 for each name finds a new hold's team.
Marks of 0.3.0 get their team as soon as one of its rooms calls. Each object is charged to the first team that held it, so the teams' bytes add up to the recorder's exactly.

## Who may have the last fifth?

| Option | What goes wrong |
|---|---|
| Any team within its part | With two test tokens and a person, the first fills 80% and the second the rest. The person is refused |
| Each team's slice is kept from all the others | After both test tokens have stopped, the person is refused for the second one's slice, with a tenth of the share empty |
| Stop every team at 90% | A cluster with one token loses room for nobody |
| **A slice is kept only from teams that hold more for their weight** | Chosen. The team that has least can always go on until the share is full |

These were judged by cases, which are now in `teams_test.cpp`. Only the last was built.

## A token that nobody has seen

Tokens are signed offline, so no server has a list. In the case above the person's token has never been used when the tests fill the share, and the cluster looks like one with a single token.
Two things serve such a newcomer, and neither costs a lone team anything at a real size:

- Its first marks may use the room that is kept for shortcuts, which is four worlds or 5%.
- The token that `tickrec init` makes is known to exist. Other tokens leave two windows for it, which is mostly within that same room.

Gateways could write every name that they hear into the ledger, so that all recorders of a large fleet keep a whole slice for a team that has recorded anywhere. That was left out: a press goes to the recorders that its room writes to, and an operator's `tickrec quota NAME --weight 1` has the same effect.

## Caps

A cap is a part of each recorder's share, and not a number of bytes. A recorder cannot know the cluster's total without a gateway, and F8 must need none.
