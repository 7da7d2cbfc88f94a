# Signing in, with the cluster's key off the servers

Every server checks tokens by itself, against the cluster's certificate, and the key that signs them is on no server. Rooms, F8 and re-runs need no gateway. Sign-in had to keep all three.

## Who makes the token

Only the last of these was built.

| Option | Why not |
|---|---|
| Every server takes the provider's JWTs | A thousand recorders would need its keys, a JWT parser and a way to the provider |
| Give gateways the cluster's key | A stolen gateway could then make servers' tokens and certificates, and order a rebuild |
| Keep sign-ins in the ledger | Each would need a quorum, and every recorder would have to hear of it before the first re-run |
| **Gateways get a signer that the cluster's key vouches for** | |

A token carries its signer's own token, so a server needs no new setting and no call. It pays one more signature check for each new token.

**Names.** A recorder lets a token write the sessions that its name made. Many providers let people choose a user name, so someone could call themselves `room`. Servers therefore refuse a signer's token whose name has no `@`.

**Ids.** With an id for each sign-in, an operator would have to revoke each laptop. With one for each person, a revocation would be for good. So the id is a keyed hash of the subject and a count, and a new sign-in takes the first count that is not revoked.

## The command

The usual way is for the command to be a client of the provider. That needs a second registration, and the provider's settings on each desk. And the command cannot call the page, whose certificate is often self-signed.
So the browser does the signing in, and hands the command the cluster's addresses and certificate. From then on the command renews over its usual connection, and never loads libcurl.
What passes through the browser's history is of no use without a key that only the command has.

## Renewal

A provider may take each refresh token once, and end the whole grant if it sees one twice. The tests' provider does. So tabs and commands renew under a lock, and no renewal is hedged.
A short command starts a process for it, since one that exited halfway would drop the new refresh token.

The first version returned an error if the person was no longer in a group. The new refresh token went with it, so the next try was told `invalid_grant`, and putting them back in the group did not help.
Now the renewal is returned whenever the provider has answered. It is still lost if a gateway dies just then, and its owner must sign in again.

## The JWT library

| Debian 12's | Static archive | Reads JWKs |
|---|---|---|
| **cjose** | Yes | Yes |
| jose, rhonabwy | No | Yes |
| libjwt 1.10 | No | No |
| cpp-jwt | Headers only | No |

A shared library would slow every start. cjose checks only the signature, so the algorithms, keys and claims are checked in `id_token.cpp`. Sealing uses OpenSSL directly, so cjose parses only what the provider has sent.

## Left undone

- A computer with no browser needs a forwarded port. The device flow would serve it better.
- Signing out revokes the refresh token, but a copy of the token itself works until it expires.
- Only `oidc-provider` has been tried. Some services want other parameters for a refresh token, or send groups only by reference.
