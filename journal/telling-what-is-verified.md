# Telling a press what is verified

## The problem

A game that [breaks the rules](bugs/known-2-state-outside.md) was told "saved" for every press, though none of its marks might re-run. A room cannot see that. A worker finds it out seconds later,
but nobody told the testers, who went on pressing.

## Options

| Option | Outcome |
|---|---|
| Answer F8 only after a re-run | Rejected: the answer would need a worker, and wait for a whole window to be played |
| The uplink asks a gateway about its build | Rejected: every room would poll, or F8 would need a gateway |
| The worker tells the mark's holders | Rejected: other rooms of that build use other recorders |
| Gateways name the diverged builds in their replies to recorders, which tell a room as it saves a mark | Chosen. It adds no call, and the answer stays the same while gateways are down |

A gateway works the list out from the marks that it knows, so nothing new is stored. It names the 16 latest builds. Releasing a build's diverged marks ends the warning, and a recorder that
restarts while every gateway is down says only "not yet verified".

The outcome stays `TICKREC_SAVED`. Such a game's other marks often do re-run, if their windows do not use the outside state.
