# Marks as a regression suite, and grouping them

**The problem.** A fixed bug's mark was a test only as an export with a Lua file beside it, and only until a struct changed. `rebase` took one mark at a time.
And fifty marks of one crash were fifty rows.

## A kept check

It is an edit, like an owner. Exports, imports and backups already carry edits, and the ledger takes any key, so no format changed.
The price is the ledger's limit of 4 KiB. Keepers of two versions would have judged a higher one differently. The longest check in this repository has 604 bytes.

`edit --check` re-runs the window, and refuses a check that the mark does not fail. A slip then shows at once, and not at night. With a filter, the same rule sorts marks into bugs.

`batch` by id reads the check from the ledger through any recorder. To ask a gateway would have broken rule 24. To go on with no check would pass a reverted fix as `identical`.

## Surviving commits

| Option | Result |
|---|---|
| `batch` converts the world, as `bisect` does | A verdict on a guessed world, which rule 23 forbids |
| **Rebase only onto builds with the bug** | Chosen. Someone must revert or switch off the fixes at every change of layout, but each new recording is shown to meet its bug |
| Rebase onto the fixed build, if it gets past the bug's step and exercises the check from there on | Built, and in 78f3a6f2. It also judged all 30 commits rightly, with no work for anyone. But nothing shows that the new recording would still meet the bug, so a suite could pass a reverted fix. Rule 23 forbids it, and it was taken out |

The old mark is not edited. The new one names the first of its line, and a filter takes the latest. So each rebase stores one more window, until someone releases the older ones.

A check has the recorded names. To replace them in its text fails when two structs have a `mana` and only one is renamed.
So the check gets a line `renamed("Hero::mana=energy")`, which is applied by type as it reads. Being part of the source, it reaches workers and files with no other change.

`bench/suite/run` has three marks and 30 commits, of which the 16th loses a fix and the 19th restores it. All 30 batches failed exactly the bugs that their commit had, and 19 needed a rebase first.
Its game is small, and its inputs reach the bugs whatever is tuned. How long a real game's marks stay useful was not measured.

That history found an older bug. Once a commit put `hero` first in the world, a `Hero*` was read as the whole world, in paths and checks alike. The declared type's fields now come first.

## Stacks

| Who finds files and lines | Result |
|---|---|
| The uplink | It would read the debug information before it saves the crash's mark |
| `marks --group` | It would fetch every build, and searches could not match a file |
| **The worker that verifies the mark** | Chosen. The stack is one more edit of the proof |

Two crashes are one group if they have the same functions and files, and the same line *within* the innermost function. So a group outlives edits elsewhere in the file.
Without lines, only crashes at the same instructions of one build are. A mark that was verified before this has no lines, unless a newer one crashed at the same place.
