# The client library on Windows

Testers play on Windows, and the client library built only on Linux. It called POSIX sockets, and linked archives that hold protobuf, zstd and the event loop.

## What is built

One DLL that exports the C interface, from the same sources as on Linux. Only `Socket` is written twice. A static library would tie a game to
MinGW's C++ runtime, and would clash with an engine's own OpenSSL. Moving the stored formats out of `frames.cpp` left OpenSSL as the only compiled dependency.

| Where TLS could come from | Judgement |
|---|---|
| OpenSSL, compiled from Debian's source | Chosen: the same code and security fixes as on Linux. It took 5.3 minutes of processor time, once for a build folder |
| A binary package for MinGW | Debian 12 has none |
| Windows' own TLS, or a smaller library | Not tried. The handshake with a ticket's key would be written and checked twice |

That download, and the minutes of compiling, are why `./run windows` is a command of its own. It runs each case on Linux too, as a control.

## What differs in Winsock

- `recv` and `send` fail while a socket is still connecting. The socket asks `select` until the connection is made or refused.
- There is no `TCP_NOTSENT_LOWAT`. `SO_SNDBUF` of 128 KiB keeps the backlog in the library, where an F8's image can go first.
  By arithmetic that caps an upload at about 1.3 MB/s over a round trip of 100 ms. It is not measured.

Wine's sockets are Linux's underneath, so the tests say nothing of how much real Windows buffers.
