# Whose mark is it?

A room may write only its own sessions. Reading each call for what a room's token could destroy found
two holes, with one cause: a recorder checked a mark's owner against its own copy, and most recorders
have none.

- A room could send a tombstone for another's hold to a recorder that lacked it. The gateways would
  then spread it to the holders. It had to know the hold's random id, which was the only guard.
- A room could make a hold of its own session under another's mark id, which testers see. A gateway
  opens a mark's widest hold, so the mark would have re-run the wrong session.

| Option | Why not |
|---|---|
| Ask a gateway who owns the mark | F8 must work with every gateway down |
| Let gateways believe the first hold they hear of | A restarted gateway hears them in any order |
| End the id in a digest of the session, as a session's ends in one of its writer | A mark's id has 10 bytes. Four of them for a digest fall to a search through session ids |

So the whole id is a one-way hash of the session and a salt, which the room shows with each hold and
withdrawal. The id was already a hash of the session and the press, but XXH3 is not one-way.

The same reading found that an engineer could store pieces in any session, end a live one, write
releases under another's name straight to a recorder, and release the record that holds the cluster's
revocations. Only servers may now do the first three, and nobody the last.

Still open: rooms that share a token's name are one writer, and a room can use up a recorder's share
with marks of its own.
