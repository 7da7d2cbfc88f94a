# Real C++ in a restored world

## The problem

Earlier experiments showed that a fixed address alone is not enough: virtual classes, Lua and
Chipmunk all crashed after a restore. They gave a recipe of fixed code address, wrapped `malloc`,
captured globals, a wiped stack and linked-in maths. Turning it into one CMake function left these
choices. Figures are from a shared, busy AMD EPYC virtual machine.

## Which globals are in the world

Capturing all of `.data` and `.bss` takes in libstdc++'s, and those point into libc as soon as a game
uses a stream. Constructors are the other half of the problem: the dynamic loader runs them before
there is a world to allocate in, and again in a process that only restores.

A linker script (`cmake/game_sections.ld`) therefore splits both by the archive that they come from.
The runtime's globals and constructors belong to the process, like libc's. The game's globals are in
the world, and its constructors run once, inside `create`. `tests/games/zoo.cpp` uses string streams
and exceptions in every step, and restores byte for byte.

Two things failed on the way. Inserting the runtime's section after `.got.plt` does not link, since
`-z now` leaves no such section, so it has an address of its own. Hiding the weak references with
which a restored process starts the runtime's streams does not link either: at this base address, a
call to the null of an absent symbol is out of range.

## Maths

glibc chooses `sin`, `exp` and `pow` by processor. Three million calls, once as the machine is and
once with AVX and FMA masked by `GLIBC_TUNABLES`:

| Functions | Results that differ between the two | Time for a call |
|---|---|---|
| glibc 2.36 | 2,129 | 11.5 ns, or 20.6 ns masked |
| musl 1.2.3 | 0 | 11.5 ns, or 11.3 ns masked |

musl's cost nothing here, and its licence allows static linking into a closed game. `ld -r` takes
only those functions out of Debian's archive. Masking by environment was the alternative, but every
server would have to remember it, and a new glibc could still change a last bit.

## No callbacks

A game that calls back into its server leaves the server's addresses on its stack, where padding can
pick them up. So there are no callbacks: actions, messages and shapes pass through memory at a fixed
address. The top 128 KiB of the stack is cleared with `memset`, and the rest with one `madvise`, so
the wipe is complete however deep a step went. A whole step of `examples/orchard` with no actions,
wipe included, takes 2.1 µs.

## libc is a caller too

That reasoning missed libc, which runs on the game's stack. `snprintf`, then `list.push_back(std::nullopt)`,
diverged: the temporary's unset bytes held libc's addresses and the stack canary, and
`-ftrivial-auto-var-init` leaves unnamed temporaries alone. Of 40 small games (five kinds of temporary, after
four kinds of call, at -O0 and -O2), 13 diverged.

| Option | Result |
|---|---|
| Wipe 16 KiB below the stack pointer after the usual calls, and after each `catch` | 2 of 40 diverge |
| Also make `__libc_single_threaded` a constant 0. A server has threads, so `shared_ptr` took another path there than in a re-run, and the doctor saw nothing | 1 of 40: a stream that formats a float. Chosen |
| Wrap the streams' functions too | Not built: every game would then link libstdc++'s locales |
| Zero every frame on entry, through `-pg` | Not built: it would cover everything, but costs a call for each function |

A wipe costs about 180 ns: six million `snprintf` calls took 1.29 s against 0.22 s.
It is added at link time, not by the loader, so that a build recorded earlier re-runs as it did.

## What a wipe cannot reach

`std::stoi`, streams that format floats, and stack-protected libraries still diverged. The game's own code
holds their values, in registers and live frames, so the values themselves had to stop differing.

| Value | Now |
|---|---|
| `errno`'s address | The game has its own. Whichever of the two changed is copied to the other around each wiped call, and when the game asks for the address. An `OutsideWorld` scope gets libc's, as it may call anything |
| The C locale's handle, and `<ctype.h>`'s tables | Copies at fixed addresses. libc accepts the copy as a locale |
| The stack canary | `tickrec_enter` swaps in a constant, and puts the server's back |
| A `jmp_buf`, which glibc scrambles with a secret | `setjmp` and `longjmp` are replaced. Fixing the secret was not tried: libc's exit handlers are scrambled with it too |

Streams diverged even then, with no address left on the stack. libstdc++ fills a table of characters at a
stream's first use, which in a restored process is a later step. It is now filled as the game loads. A scan
of the stack under gdb also found `strxfrm_l`'s traces after `std::regex`. It and `uselocale` are called
often and use little stack, so 512 bytes are wiped after them.

Five of the eight builds of `tests/games/litterer.cpp` diverged before, and none does now. The `std::stoi` case
fails only if it is inlined and a later callee saves the register, so the test forces both.

| A step with no actions, median of 15 runs | Before | After |
|---|---|---|
| `examples/orchard` | 2.12 µs | 2.14 µs |
| `examples/scripted` | 28.6 µs | 28.6 µs |
| Ashfall Rally | 105 µs | 104 µs |

## A gate for every import

A list of wiped calls is never complete. `qsort` comparators, destructors run by an exception and `strerror` still
diverged, and `errno` went stale after any call that was not listed. Wiping after every call would cost `fmod` 180 ns.

| Option | Why not |
|---|---|
| Link all of musl into the game | Debian's libstdc++ and Lua are built for glibc, and both libcs want the thread pointer |
| Generate a `--wrap` for each of libc's exports | The list would be that of the libc which built the SDK |
| Link twice, and wrap what the first link imports | It doubles each link |
| As the library loads, point each imported address at a gate that changes stacks | Chosen, and the only one built |

Nothing needs wiping if libc never runs on the game's stack. A gate also copies `errno` both ways and clears the
scratch registers. The code is in the game and not in the loader, so an earlier build re-runs as it did. Names are
still listed, but only to make a gate quicker and to clear result registers that are known to be unused.

| Nanoseconds a call, best of 9, at a load of 33 | Wipes (9acff06) | Gates |
|---|--:|--:|
| `memcpy` of 24 bytes | 1.8 | 4.4 |
| `fmod` | 4.6 | 8.2 |
| `snprintf` of an integer | 165 | 65 |
| A throw and its catch | 1,361 | 888 |

The first gate treated `memcpy` like any other, and took 9 ns. Loading a game with Lua takes 0.2 ms longer.

A gate cannot hold back an address that is the call's result, so those few functions have stand-ins. They were found
by making the doctor compare whole stacks, and running 52 small games at -O0, -O2 and under clang. The surprises:
`std::from_chars` asks for a locale, the exceptions in flight are a `thread_local`, and `timegm` copies padding from
its own stack into the caller's struct.

With that, libstdc++'s globals could be in the world too. They are not: a log line written to `std::cout` would then
change the world.

## One file for a build

Assets are linked into the library instead of lying beside it. `--build PATCHED.so` then names
everything, a sandboxed re-run needs no files, and a pointer to an asset restores like any other
constant. The price would be the fetch on the way from F8 to a re-run, so the stored build is cut at
its assets and its debug information. For Ashfall Rally, a plain re-run fetches 92 kB and skips 462 kB.

## The allocator

Freed memory is zeroed. That costs a write, but temporaries then leave no trace: a patch that only
allocates differently leaves less to explain, a hand-over meets no stale pointers, and the world
compresses better. Large blocks come from the top of the heap, so that a room's small allocations do
not shift its map and spoil the chunks that it shares with other rooms.

## What tickrec_add_game does

Each measure, and what goes wrong without it:

| Measure | Without it |
|---|---|
| Links the library, and its globals, at fixed addresses | Pointers to functions and vtables are wrong after a restore |
| Sends `malloc`, `new`, `strdup` and `asprintf` into the world | The heap is not recorded |
| Runs the globals' constructors when the world is created, and no destructors | They allocate before there is a world, and again after a restore |
| Links libstdc++ statically, with its own globals outside the world | The world points into libc |
| Links its own `float` and `double` maths, real and complex; `-ffp-contract=off` | Results depend on the processor |
| Runs each step on a wiped stack at a fixed address; `-ftrivial-auto-var-init=zero` | Padding and uninitialised values differ between processes |
| Runs every imported function on another stack, and clears its registers afterwards. That adds 3 to 5 ns to a call | The unset bytes of a temporary, such as an empty `optional`, carry libc's addresses into the world |
| Gives fixed addresses to libc's functions, `errno`, the standard streams, the C locale, `<ctype.h>`'s tables, `strerror`'s texts and exceptions in flight. Fixes the stack canary | The game's own frames hold them, and the world cannot keep a pointer to `fmod` or `stderr` |
| Links its own `qsort`, `bsearch`, `tsearch`, `call_once`, `setjmp` and `<ucontext.h>` | libc's call the game back among their traces, or scramble addresses with a secret |
| Runs each step in the C locale, and offers no other. `strftime` takes every time for UTC | The server's locale and time zone change what is printed |
| [Records](recorded-readings.md) files and random bytes, and makes `stdin` empty | The room reads what a re-run cannot |
| Starts `strtok` afresh in each step | A restored room loses its place |
| Records the clock, and keeps `rand()` in the world | Each run has its own |
| Gives Lua's string hash and `math.random` fixed seeds. Call `math.randomseed` with the room's | Both change with any patch that moves code or data |
| Adds debug information and the source's git revision | A hand-over cannot see which types changed |
