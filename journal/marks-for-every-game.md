# Write marks for games that link large libraries, or have fibres

## The problem

One awkward place cost a whole build its [write marks](write-marks.md), and a heavy room without them is scanned, and leaves steps unhashed on a busy core.
We linked each of 31 static libraries of Debian 12 whole, and asked for marks. Twelve were refused, and they include every large one in C++.

| Reason | Libraries |
|---|---|
| No room for a jump | protobuf, both parts of ICU, AngelScript |
| Tables among the code | libcrypto, GnuTLS, Nettle, libgcrypt, LuaJIT |
| The address of a place that is no function | zstd, GMP |
| Fibres | Boost.Context |

Now only LuaJIT is refused, whose JIT cannot be recorded anyway.

## No room for a jump

All four failed where C++ cleans up after an exception: hundreds of bytes of calls and two-byte jumps, with no gap. The planner now tries the fastest layout, and then, only around each entry that failed:

1. keeps no code in place for the sake of speed;
2. keeps the original jump, and makes its target an entry;
3. has the copy make the next call by a push and a jump, which frees its bytes and costs a mispredicted return;
4. leaves the function unmarked. Only a step that runs it is scanned.

We did not build a trap that a signal handler turns into a jump. It would always fit, but a server's own crash handler can replace ours, and the room would then crash.

## Tables among the code

A function, or a gap between two, that fails to decode or is read as data is traced from where it is entered. The rest of it stays byte for byte.
A mistake would be a fault either way: code that is taken for data writes unmarked, and data that is taken for code is overwritten. A symbol's type is no evidence, since libco keeps its switch in an array.
So a pointer into the rest is followed as if it were code, and the build is refused if that makes sense on every path and stores something. Our first rule refused libcrypto, one of whose tables reads as `add` for 48 bytes. A pointer into the middle of an object now counts as data.

## Fibres

Their stacks are in the world, and stores by `%rsp` had no marks. Hashing each stack that was switched to would cost its whole size, whatever was written, and was not built.
A game that seems to have fibres now gets marks on those stores too. One mark serves a function's return address, its pushes and its first spills.
The guess may be wrong at no risk, since a switch to an unmarked stack is still noticed.

A game with 200 boxes in Bullet, a Boost fibre, and hashes and ciphers from libcrypto and Nettle marks 156 pages a step. Its step takes 784 and 793 µs with marks, and 671 and 684 without, on a busy machine.
Built by either compiler, it has the same hashes with marks as without.

## Still open

- libcrypto's `AES_cbc_encrypt` has a `popfq`, which could set the direction flag, so a step that calls it is scanned.
- **A game that exports a function still runs without marks.** Any thread may be in its code, even for the room's whole life, so the code cannot be swapped for an escape. Marks that never escape would be safe, but add over 2 ms to a step of 10 to 20 ms.
  Counting the threads that are inside misses those that came by a pointer which such a function returned. Removing the marks once is safe but for a thread that stands at the second jump of a cramped entry.
  A dedicated server exports nothing, and is not affected.
