# Running all of a patch

**Problem.** A patch took the recorded world over at the window's first step, so a change to anything that had run
earlier never ran. Of 90 everyday cases in two games, 30 were wrong at a95e6c1 and 13 refused. 17 of the wrong ones were a
script, an initialiser or a table that was not applied. Every report carried the same caveat, which nobody could act on.

## Options

| Option | Why not, or what it gave |
|---|---|
| Always replay from step 0 | Needs the session's start, costs 2 ms a step of the reference room, and moves the first difference minutes away from the mark |
| List the kinds of change that a hand-over misses | That was the old design, and each new game found another kind |
| Compare the two builds' new worlds | Finds a changed constructor, but cannot tell a change that the hand-over applies (a new field, a reloaded script) from one that it misses |
| **Hand the original's new world over, and compare it with the patch's new world** | Chosen. It tests the real hand-over, hook included, and needs no list. It runs only if the new worlds differ in a field, a script or an asset |

Creation is not all of set-up, which three more tests cover:

- **Assets** are compared as bytes. A changed one needs the game's reload hook. A reload leaves timers and coroutines with
  their old code and locals, which I had missed at first, so any such closure is a doubt too.
- **Statics** are built at first use, at any step. Comparing the initialiser's code was dropped unbuilt: after inlining,
  its function is the whole step, so every patch would be in doubt. Rebuilding them in the patch alone was dropped too, since one
  that is built from its first caller's arguments would differ falsely. So both builds play the window with those guards cleared.
  It costs a second pass, only in games that have such statics.
- **The first steps** load levels and let players join. They are compared, and count only if the window shows no difference:
  otherwise every change to movement would be sent to step 0.

Any doubt leads to a replay from step 0, and only then to `inconclusive`. That turned all 13 refusals into answers, and made it
cheap for the hand-over to be strict.

## Cost

The reference room from a file, 300 steps, medians of 7, on a machine with a load of 80 on 32 cores. Seconds of wall time (and CPU):

| | Differs in the last step but one | No difference |
|---|--:|--:|
| a95e6c1 | 0.90 (0.86) | 0.78 (0.81) |
| 60 first steps, after the window | 1.08 (1.10) | 1.35 (1.47) |
| 30 first steps beside the window, with the original mimicked | 0.91 (1.14) | 0.83 (1.07) |

The first version opened two more rooms when the window was done, which I had guessed at 0.2 s and which took 0.42 s. Now the
rooms that test creation play on. A small world gets a longer look afterwards, by bytes in use and not by a clock, so that the
verdict is the same on every machine.

## Moved code

Lua makes its hash seed from three addresses, so a patch that only moved code changed the order of `pairs()`, and was "proved".
Pinning `lua_newstate` is not enough, since the stack's depth and the state's address go in too. `lstate.c` is the only outside
caller of `luaS_hash`, so the linker wraps that, and Debian's archive stays as it is. `math.random` starts from the state's address too, which an unseen game showed, so `luaopen_math` is wrapped as well. For everything else, Abseil included, the
[control](control.md) now runs from step 0 as well, and makes such a difference inconclusive.

## What is still missed

A change that acts only between the steps that are tried and the window, in a large world. The report's "no difference"
is then true of the window, with the patch switched on at its start, and [says so](new-state.md).
