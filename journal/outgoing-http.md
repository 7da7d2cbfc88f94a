# Calling other people's HTTP servers

Webhooks, sign-in and buckets all need an HTTP client with TLS, proxies and kept connections. `tickrec`'s start is on the path of every re-run, and a service has one thread.

## Getting the code

| Option | Cost at each start | Why not |
|---|---|---|
| Link Debian's libcurl | 6.7 ms | It brings 30 more shared libraries |
| Link it statically | | Not tried. Its archive needs GSSAPI, LDAP and others in turn |
| Write a client on Beast | None | We would own proxies, HTTP/2, certificate stores and their bugs |
| **Load libcurl at the first call** | None | |

An empty C program took 7.8 ms to run when linked with libcurl, and 1.2 ms without: 200 runs each, at a load of 15 on 32 cores. `tickrec --version` took 9.3 ms then.
The program exports none of its own OpenSSL, so libcurl uses the system's, with that one's security updates.

## Keeping off the service's thread

Blocking calls on the loop's eight other threads would let eight slow receivers hold up a recorder's syncs. Driving libcurl's sockets from the loop would put its loading and each TLS handshake there.
So a client has one thread of its own, for all its calls.

libcurl resolves each name on a further thread, and normally waits for that when a call is given up. `CURLOPT_QUICK_EXIT` has it leave the thread instead, which is why version 7.87 is the least.
