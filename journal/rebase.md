# Moving a mark to a later build

**The problem.** A graft needs the recorded layout, and a play from step 0 needs the session's start and a build that plays the whole session alike.
After a few commits that tune numbers, neither holds, and the mark is of no use. Converting the world does work, but rests on guessed types. As the
ground for a verdict, each guess had needed a control, and wrong verdicts were still left.

## Options

| Option | Result |
|---|---|
| Convert, and compare the two builds, as before | The wrong verdicts that [the graft](../docs/internals/verdicts.md) was built to end |
| Require the same messages in every step | Exact, but one tuned number fails it, and a game with no messages passes with any world |
| **Convert, record anew, and keep that only if the bug comes in the same step** | Chosen, beside equal messages and values. A fix is then grafted onto the new recording, where hashes judge it |

A wrong guess can now give only a world that no live room had, in which the bug still shows. The new mark says that it is one.

## What that let go

The controls, the made-up values, the list of guesses and the refusal of renames went: the conversion has 2,311 lines in place of 2,874. A new field no longer needs the same
first value in 32 births. It gets the first that a new room shows, or zero.

Two refusals had to go as well, since they stopped ordinary commits. Any changed struct that would fit in Lua's userdata was refused, which was every
scripted game. And a stale pointer in a deque's spare slot was refused, as a model tester found.

That tester also showed that a tuned first value stayed as recorded with no word, under "the live room's messages and values". It is true, but surprising.
Both builds' new rooms are now compared, and the report names such values.

A script's tuned table was refused unless the game had a `reload` hook, and two of the everyday patches that I tried stopped there. A number that the two new
rooms start differently, and that still has its old first value, now gets the new one. That is a guess, as it is for a global of C++, and so is never used for a verdict.

`--renamed` renames the field in the recorded build's types, before anything reads them. The conversion, the comparer and the check then need to know nothing of it.

The origin goes in the mark's note, and not in a new field. Every list, page and older server then shows it, and no format changes.

## Result

`test_rebase.py` carries a mark of step 54,000, without its start, over 20 commits that tune numbers and add, move and rename fields and enumerators.
A fix is then grafted onto it and proved. Three renames had to be named, since a new field or enumerator had come just before each.

A new container starts empty even if a constructor fills it. To copy it from a new room would need a copy of what it leads to, which was not built.
