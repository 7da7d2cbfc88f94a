# Swapping Lua's functions

**The problem.** A patched script was put to use by the game's `reload` hook, which runs its top level again. That resets locals, makes
every function anew, and changes the order of tables. About 900 lines traced a script's assignments to guess which differences were the reload's.
Three kinds of wrong verdict were left, among them a comment that was "proved" as a fix. Brawl has no hook, so each patch to it played from step 0.

## Options

| Option | Result |
|---|---|
| Keep the hook, and require that reloading the old script changes no byte | Not built. A hook may skip a script that has not changed, so that shows nothing |
| Swap bodies through Lua's API, inside the game | A prototype took 119 of 200 patches. It needs a full collection first, which itself changes the game's addresses |
| Point closures at new prototypes, from outside | Built: the commit "Try a patched Lua script by swapping its functions". Right for small scripts, wrong for Brawl |
| **Replace bodies in place, and keep the collector's count** | Chosen |

The hook is now called only by [a rebase](rebase.md), whose result is judged anyway. The price is that a tuned table of settings plays from
step 0. Nothing in a world says whether a table's field has been written and has its first value again.

## What Brawl showed

New objects went into the world's reserve, so I expected the game to get the same addresses. Yet four of five harmless patches "differed", 66 to 220 steps
into the window, inside Chipmunk's hash tables. Lua's collector paces itself by counting constants and locals. A new prototype changed that count, a sweep came a few allocations
later, and Chipmunk hashed other addresses. The test of addresses had not caught it, since its heap was small enough for each cycle to run at once.

So a body is now replaced where it lies, and [a keeper](../docs/internals/scripts.md#leaving-no-trace) cancels the change in the count. Three more things were then in the way:

- Chipmunk's stale pointers led the comparer into Lua's code as untyped bytes, and even a comment was `inconclusive`. Such a pointer is no longer followed.
  My first try also skipped the typed pointer to the Lua state, and the tests caught that.
- Walking Brawl's values costs about 100 ms a step. Comparing bytes first, and excusing only code and dead stack slots, took a harmless patch from 35 s of processor time to 5 or 6.
- A closure that has moved to get more upvalues, and the collector's own links, kept two patches at 33 s until they were excused too.

| Brawl, 32 players, 300 steps | Verdict | Processor time, s |
|---|---|--:|
| No patch | `identical` | 1.4 |
| Five harmless patches, of which three edit a function in which hundreds of coroutines wait | `equivalent` | 5.0 to 6.5 |
| Three that change play | `differs` | 1.9 to 2.6 |

These are single runs on a busy 32-core Xeon. A harmless patch costs about four plain re-runs, since both builds play and open a room. That misses the aim of 1.5.
One that allocates differently still moves Chipmunk's addresses, and needs `--ignore`.

## Everyday patches

Sets 1, 2, 3 and 5 of `bench/verdicts` have 195 patches that edit a script. A model wrote them.

| Tried by | Patches | Wrong | Inconclusive |
|---|--:|--:|--:|
| A swap | 153 | 0 | 1 |
| From step 0: 34 for their top level, 6 for a new variable, 2 for a waiting coroutine | 42 | 0 | 1 |

The ground truth could not switch a top-level constant in the window, and so at first called one true verdict wrong. It now can.

## Waiting coroutines

A waiting call was first matched by its callee, its locals and the other calls around it. A model tester got a false "Differs" by merging two waits, and a false `equivalent` by
changing the limit of the loop around one. Calls that look alike now need the same instructions before them or after them, and the loops' headers must be the same.
