# Keeping an engine's first answers

## The problem

A restored `OWN_MEMORY` engine [builds its statics again](bugs/own-memory-lazy-static.md). If one read a file or drew a random number, the answer was only in the log of the
session's first steps. A late mark did not re-run, and no such mark could be inspected or proved.

## Options

| Option | Outcome |
|---|---|
| Play from step 0 | It stays as a last resort, but needs a log that late marks lack |
| Tell F8 `cannot_rerun` | Rejected: a room cannot tell `if (!rules) rules = read()` from a read that never comes again, so most engines would be told so wrongly |
| Log the answers in every step | Rejected: 256 kB would be 7.7 MB a second at 30 steps |
| Log them in a checkpoint's step | Not possible: a step does not know whether it will become a stored checkpoint |
| Keep them in the world | Rejected: a restored engine that asks otherwise would then change the hash |
| Log them all, as seldom as their size demands | Chosen. It costs at most 1 kB in an average step, before compression, and any 256 steps have a copy |

These figures are computed, not measured.

## What needed care

- **A patch must not get a stale file.** So the original is played first, and what it asks again is put into those steps of the patch's log. Any other read has no answer, as before.
  A patch that reads the same file anew, in that very step, does get the old bytes. So its difference counts only if no later read lacks an answer. One that reads in no other step is still misled.
- **Random numbers go by their order,** so a static would take the step's own, and `rand()` changes the world. A draw under a static's guard is therefore filed under the guard's address, and given back without drawing.
  A draw under a flag of the engine's own cannot be told from the step's, and stays open.
- **A copy may be later than the restored step.** A draw keeps its step, and is given back only in later ones.

A mark whose kept log has fewer steps than the answers have kilobytes may have no copy.
