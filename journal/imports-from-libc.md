# What a game may import from libc

## The problem

`std::tan` of a complex number came from glibc, which picks its `sin` and `exp` by processor. A room on a
machine without FMA then diverged on one with it, and the doctor called the game safe: it knew a list of
bad imports, and `ctan` was not on it. No such list is ever complete.

`tests/games/traveller.cpp` asks libc for everything in which the machine could have a say. Built with
a95e6c1, six of its seven parts diverged or failed under that release's doctor: Bessel functions, complex
functions, `strftime`, files, named locales and `strtok`.

## The choice

The doctor now has a list of what is safe, and all else is a fault. To keep ordinary games off the
wrong side of it, the runtime makes the common cases safe.

| Import | Options | Chosen |
|---|---|---|
| Complex and Bessel functions | glibc's static archive is under the LGPL, and picks by processor too | musl's, as for the real ones |
| The six complex inverses | musl's are textbook formulas, which cancel near zero and far from it | Boost.Math's, which call musl's real functions |
| `fma` | musl's has no hardware path | glibc's, which is exact, with every NaN made the same |
| `fopen` | As a fault it would fail every game with Lua, whose `dofile` imports it. As a warning it lets a script read a file that a re-run cannot | It fails outside an `OutsideWorld` scope, as in the sandbox, and says why |
| `getenv` | Returning null would be reproducible, but would silently change a game that reads a setting | A fault at first, and [now recorded](unrecorded-calls.md) |
| `long double` maths | musl's uses the x87's `fpatan` and `f2xm1`, whose last bit is the processor's | A fault |

Only the chosen options were built. All of it is linked into the game, so a stored build re-runs as it did.
The doctor tells an older build by a missing symbol, and counts its `fopen` as a fault.

## Surprises

- A library that links `m` puts glibc's `libm` ahead of the runtime, and the linker then has no reason to
  open the runtime's maths. It is now brought into every link, with weak names so that a game's own `y1` still wins.
- The call graph misses tables of pointers and virtual calls. So an import that nobody is seen to call
  is a fault too, unless it is one of the few that the runtime and libstdc++ use for themselves.
- libstdc++ reaches `iconv` and `write` from every stream, on paths that need a named locale or an open file.
  The graph stops at those functions.

## A call that was not there

The doctor finds who calls an import by scanning bytes. After the runtime grew by a few bytes, it said that libstdc++'s demangler calls `iconv`, and so that a sound
test game was unsafe. The demangler imports only seven string and memory functions, and is now passed over. The same chance remains in a game's own code, where it can
accuse wrongly but never acquit. Decoding with Zydis would end it, at the price of one more library in `tickrec` itself.
