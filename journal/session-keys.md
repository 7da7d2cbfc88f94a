# Rooms that share a token

## The problem

The manual gives every room the same token, and a session belonged to the token's name. So any room could read or add to any other's session.

## Options

- **A token for each session, from a server.** Recording must start with every server down.
- **Recorders remember the first key that they see.** Another room could still add to the session on a recorder that had not met it.
- **The whole id is the digest of a key.** That is the strongest, but recorders of ff0cc037 would deny every new room. A machine with both rooms and a recorder could then not be upgraded by itself.
- **The id's ten random bytes become seven of the key's digest, and a tag of three.** Old recorders take such an id. New ones ask for the key if the tag is there.

The last was chosen. The key is in the spool, so later uplinks and senders have it.

## The price

Ids of one token name have 56 random bits, where they had 80. With a million sessions kept and 140 million new ones a year, two collide about once in 500 years.
Forging a known session's key takes 2^56 hashes. One session in 17 million of an old uplink has the tag by chance, and is denied.

A room can still fill the share with marks of its own sessions, which `revoke` and a release end.
