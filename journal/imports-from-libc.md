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

The doctor first found who calls an import by scanning bytes. It could take other bytes for a call and accuse a sound game, and had gathered three
exceptions for places where it would. It also missed a conditional jump to an import. It now decodes instructions, and the exceptions are gone.

| Decoder | Cost |
|---|---|
| Zydis, which `tickrec-mark` uses | Debian has only a shared build, so `tickrec` would no longer deploy as one file |
| A graph that `tickrec-mark` stores in the game | Builds that exist already have none |
| All of Capstone 4 | 4.9 MB more code and constants. Its 1.8 MB of data is relocated in every process, such as each uplink |
| **Capstone's x86 part alone** | 1.4 MB and 0.2 MB. It decodes about 10 MB of code a second |

Capstone 4 does not know `rdssp` or some of AVX-512. Going on from the next byte gave 1,016 references that `objdump` does not have, in the 255 libraries of the tests.
Passing over 15 bytes gives none. Of their 3,983,962 true references it misses 1,019. In Ashfall those are four jumps inside the unwinder.
Code that is thick with AVX-512 fares worse: in glibc's `libmvec`, 110 are false and 358 of 4,797 are missed. A false one matters only if it leads exactly to a function.
