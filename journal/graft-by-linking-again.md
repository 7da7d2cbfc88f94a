# A graft is the patch, linked again

**Problem.** A recorded world holds the addresses of the recorded build's globals, functions, vtables and texts. Converting it for a patched build meant
guessing which words are addresses, and [that never became exact](verdicts-by-graft.md). A prototype showed that the code can be moved instead.
But it worked on object files, had each new import linked into the original beforehand, and moved every function. The product gets only two finished libraries.

## Where the references come from

`lea table+32(%rip)` may be the end of one table or the start of the next. Once a patch puts a constant between them, the two readings give different
addresses, and the wrong one gives a wrong verdict.

| Option | Result |
|---|---|
| Disassemble the patch | Not built. It cannot tell the two readings apart, nor find where a literal with a zero in it ends |
| `ld --emit-relocs` | Not built. A reference to a `static` becomes one to its output section, so the same doubt is left |
| A second link that keeps every section apart | Not built. It is exact, but doubles each link, and runs LTO twice |
| **Read the linker's map and the objects that it names** | Exact: the field's value less the object's addend is the address of what was meant |

`tickrec-cc` stands in for the linker, to keep the objects that the compiler would delete. Ashfall's link went from 0.54 s to 0.61 s (the mean of three, on a
busy machine), and its table is about 56 kB. Only the patch needs a table, so marks of ff0cc037 can be grafted onto. The price is that a patch from an older SDK plays from step 0.

## What the graft makes

Writing the new code into a process that has loaded the original would have needed its own imports, unwinding, symbols for gdb and types for checks.
So the graft writes a whole library, with the patch's debug information moved too. Nothing that loads or reads a game has to know.

Unchanged functions stay where they were, so that parked fibres can return. That makes grafting a build onto itself prove little, so its test has a switch that moves them all.

Write marks are moved, not made again. `tickrec-mark` takes 0.07 to 0.1 s for these games and needs Zydis, which a worker need not have. Brawl's 900 steps, three runs each:

| | Seconds | Of which in the kernel |
|---|---|---|
| A plain re-run | 1.7, 1.9, 2.3 | 0.13 |
| Grafted, by page faults | 2.4, 2.9, 3.2 | 0.93 |
| Grafted, with moved marks | 1.8, 2.1, 2.4 | 0.23 |

The graft itself takes 60 to 90 ms for Ashfall and for Brawl, with the reading of both builds' debug information.

## How many patches it takes

Of 212 everyday C and C++ patches to five games, which models wrote, 154 are grafted (73%). None is wrong against the window's ground truth: 144 first change a byte or a message
in the true step or never, and 10 change other bytes earlier, as by allocating.

| Refused for | Patches |
|---|--:|
| A changed type or enum | 29 |
| Set-up: step 0, a first value, a static | 18 |
| The world points to something lost or resized | 9 |
| A new global | 2 |

The aim was 85%, and 49 of the refusals are of patches that need another world, so 77% is the most that a graft could take here. Most of the nine grow a table or a vtable
that the world points into. Leaving the old copy in place would serve reads, but not `row - table`. Growing it in place would push out its neighbours, which the world often points to as well.

## The benchmarks

`bench/verdicts`, set 1, has 200 patches, with those to scripts. It was run once, with 60 of its 500 unrelated pairs.

| | Right | Wrong | No answer |
|---|--:|--:|--:|
| `rerun` | 198, of which 7 name debatable state | 2 | 0 |
| Real fixes | 26 | 0 | 1 |
| Near misses | 7 | 0 | 3 |
| Unrelated pairs | 53 | 0 | 7 |

155 were answered from the window (78%): 111 by a graft, and 44 by swapping Lua functions. The other 45 were played from step 0, among them 19 that change set-up and 14 that change fields.

The two that count as wrong were right before. Each changes the cash that a player gets on joining, and all joined before the window. The set calls that set-up, and holds it to the run from step 0.
But step 0 is the same, and so is the window. The report says that it did not play the earlier steps, and `--from 0` names the true ones, 3 and 1. Such patches are now [judged on both questions](judging-verdicts.md#a-second-reading-after-the-graft).

In `bench/cube2`, the fix that adds a field is proved from step 0. It can no longer start afresh, so it is also proved by a graft, after a `rebase`. A harmless patch that moves
most of the server's lines is grafted and `identical` in 0.8 s, though the game names its commands' functions by `__LINE__`.

## Initialisers that have run

The old test cleared a static's guard and played on. It cost plays, and missed statics that the window did not reach. The graft compares the initialiser's code in the two builds instead.

| Compared as | Result |
|---|---|
| The whole function | Not built: it refuses any fix in a function that has a static |
| Instructions, with saved registers renamed | Refused `sum += n == 40` beside `static int k = roll(n + 4)`, with both compilers |
| Instructions in order, with values numbered | Still refused an early return beside a static `std::map`, whose stores GCC had put in another order |
| **Digests of how each value is made, in any order within a block** | Takes that too. It still refuses where Clang turns an `add` into a `lea`, which is safe |

## What went wrong

- Games that throw on a fibre differed from themselves. Unwinding leaves the addresses of `.eh_frame` entries on the stack, and so does the look-up of a `thread_local` with its key. Those are pieces with homes now.
- One unchanged copy of an initialiser was thought to vouch for all. But the path that skips one static runs into the next one's initialiser, which passed for such a copy. A changed table was then called identical.
- Numbering values makes `a < b` look like `b < a`. Two values from before a passage must now be in the same registers.
- A comparator's inlined copy may be only a load, with the comparison put down to its caller, or may have no entry at all. The branch after it counts now, or else the tree's search.
- Statics of one name were first told apart by the numbers near their uses. Swapping two left those much alike. Now the numbers that flow with each count.
