# Keeping an engine's first answers

## The problem

A restored `OWN_MEMORY` engine [builds its statics again](bugs/own-memory-lazy-static.md). If one read a file or drew a random number, the answer was only in the log of the
session's first steps. A late mark did not re-run, and no such mark could be inspected or proved.

## Where to keep them

| Option | Outcome |
|---|---|
| Play from step 0 | It stays as a last resort, but needs a log that late marks may lack |
| Tell F8 `cannot_rerun` | Rejected: a room cannot tell `if (!rules) rules = read()` from a read that never comes again, so most engines would be told so wrongly |
| Log the answers in every step | Rejected: 256 kB would be 7.7 MB a second at 30 steps |
| Log them in a checkpoint's step | Not possible: a step does not know whether it will become a stored checkpoint |
| Keep them in the world | Rejected: a restored engine that asks otherwise would then change the hash |
| Log them all, as seldom as their size demands | Built first (26829672 has it). At 1 kB a step, a mark kept only 200 kB, and a very short one might have no copy |
| Have every run of the log name their objects | Rejected: each run would count their bytes again, in buffers, in fetches and against the room for starts |
| The uplink stores each once, as a piece that is kept like the build | Chosen. Every hold, export and repair takes it along, the tick thread copies nothing, and set-up's files were there already |

These figures are computed, not measured. Some limit must stay, since an engine may read new files for ever and nothing shows which it will want again. It went from 200 kB to
all of set-up and about 30 MiB more. The price is that a restored engine's re-run fetches them all, whether or not it asks.

## Who may have them

**A patch must not get a stale file.** At first the original was played, and what it asked again was put into those steps of the patch's log. A patch that read the same file
anew, in that very step, got the old bytes and a wrong verdict.

| Option | Outcome |
|---|---|
| Count the calls | A patch that clears the cache just before its use makes the same calls, and means the new file |
| Play the step twice in one process, and see whether it asks again | A cache inside the engine's object is lost at each `load`, so it would always ask again |
| Name the asker: `load`, or the static whose initialiser is running | Chosen. Each gets what it got in the original, and the answers are taken away when it ends |

A cache under the engine's own flag has no such name. Its patches are played from step 0, as they were at ff0cc037, or are `inconclusive`.

## Random numbers

They go by their order, so a static would take the step's own, and `rand()` changes the world. A draw under a static's guard is therefore filed under the guard's address, and given
back without drawing. It keeps its step, and is given back only in later ones.

**No fix is possible for `if (!salt) salt = rand()`.** The salt is a function of the world in some earlier step, which `save` does not write. `if (!salt) salt = world.next_random()` and
`if (!salt) salt = step` are the same mistake, and make no call that could be recorded. Filing draws by their return address would mend the first spelling alone, and not once it goes through
the engine's own wrapper. Only the process's memory has the value, and `OWN_MEMORY` means that it is not ours to copy. Such a mark says `diverged`, which is true.

## Later answers

`load` fills caches as the room had them, so it [needs what the room read last](bugs/restored-engine-gets-stale-answers.md).

| Option | Outcome |
|---|---|
| Keep later runs among the first answers | Rejected: one streamed file would use up the room that later statics need |
| Give everyone the latest answer | Rejected: a static keeps what it read first |
| Try the first and the latest, and keep what matches the hashes | Rejected: the hashes say nothing of a value that only a patch uses |
| A budget of their own, and each answer with its step | Chosen. A reader of 0.2.0 passes over them |

A path that has changed 64 times, or whose change finds no room, is logged as unkept from that step on. A patch's `load` then gets nothing of it, and is played from step 0.

An engine whose cache keeps an old text, while its steps read the new one for another purpose, now gets the new one in `load`, as it would from a real disk. Its marks fall back to step 0.
