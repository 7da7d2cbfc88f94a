# Verdicts from exact evidence

## The problem

Until ff0cc037, a recorded world was converted for the patched build, and both were compared by value. Each guess about a type needed
a test, and most tests replayed the session: a control with moved code, a rehearsal in a new room, statics built again, a reload alone.
After over 270 fixes the README still listed 30 kinds of wrong verdict or check. On a mark 15 minutes into a session, a verdict took 77 s for the
reference room and about ten minutes for Brawl. After 20 minutes a harmless patch was `inconclusive`. That design is whole in ff0cc037.

## The decision

Leave the world alone, and let the live hashes judge. [The design](../docs/internals/verdicts.md) has one interface for the ways to start a patch,
and one loop that plays it. The controls, the rehearsals, the mimicking of the original and the undoing of steps are gone.

| Question | Options | Chosen, and why |
|---|---|---|
| When to play the original | Always, or only from the first step that needs it | The second. A harmless patch then costs one play. The patch's process holds back its changed pages until it departs, so its world at that step needs no second play |
| Bytes differ, and the comparer cannot explain them | Stop with `inconclusive`, or play on | Play on. Otherwise a doubt about padding hides a later message. The report then names both steps |
| A play from step 0 | Both builds by value all the way, or the patch alone against the messages | Alone first. If it has departed by the window, both play again to name the step, which can double the wait |
| An attempt on a cached world | Trust the graft's conditions, or also demand the cached build's hashes | Demand them. An attempt that only declares a counter would otherwise give the next one, which counts, a wrong past |
| Earlier steps in parallel | A new scheduler, or the segments of a plain re-run | The segments, with the grafted library in place of the recorded one |
| A `const` static that is built in the window | A constant, as before, or a value | A value. The other choice would call a changed initialiser `equivalent` |

## Numbers

Processor seconds for a 900-step window of the reference room, one run each, on a shared machine with a load of about 100.

| Plain re-run | Harmless patch | Differs half way | Differs in the last step |
|--:|--:|--:|--:|
| 1.44 | 1.80 | 2.58 | 3.24 |

From a cluster, with an empty cache, a harmless patch took 3.3, 2.7 and 2.5 s of wall time on marks at 1, 15 and 25 minutes. A plain re-run took about 2 s.
Of 76 everyday patches and 14 proofs with a ground truth, 88 were right, none wrong and two `inconclusive`. The window alone answered for 49 of the 76.

## What went wrong

The old tests were run against the new code before they were changed, and they found these.

- **A graft is not safe just because no struct changed.** A renumbered list of `#define`s, a new destructor under a `new[]`, and statics of one name that
  change places each gave a false "Differs" or "Crashed". Each is now an obstacle.
- **The comparer still guessed its way to "equal".** It took a tagged pointer in an arena, `fire<5>` for `fire<3>`, and swapped unreached blocks for the same.
  Those are now unexplained. The price: a game that leaks in every step is `inconclusive` under a patch that allocates differently, until the leak is ignored.
- **Allowing an old session all of its build's imports** passed a patch that called `pipe`. Only named imports are allowed now.
- **Equal hashes in the window did not vouch for a cached past.** A model tester's second attempt set its new field at a join, before the window, and was
  `equivalent` with a warm cache but differed with a cold one. [It now gives only a preview](cached-worlds.md).
- **Intervals forgot files.** A patch that saved other bytes, and loaded them an interval later, was `identical`. Such a write now ends the parallel part.
- **A proof on a late mark skipped step 0,** and passed a patch that worked only without its own past. It now plays up to two hours.

## Answers that were called wrong, and are true

| Case | Why it is true |
|---|---|
| A patch relies on room that its own earlier step would have reserved, and differs or crashes | It does so from the recorded world, which the report says. `--from 0` gives the other answer, and `prove` plays both |
| `#define RUN` goes from 2 to 20 by itself | It is the same edit as tuning `HEAL`, and the stored number differs. No test can read the intent |
| A game sorts pointers by address, and the patch allocates differently | Another enemy really comes first |
| A patch clears what a union's other member left behind | The stored bytes differ, and any later step may read them |
| A reshaped struct is kept in an array of `uint64_t` | The numbers in that array differ. Nothing in the program says that they are a struct |
| Uses of a macro change places, and it gives `__COUNTER__` to a class template by `##` or through another template | The code is that of a patch which swaps `Pool<0>` and `Pool<1>` by hand, and those variables then hold other values |
| A pointer to freed memory meets another object | It really points to another object |

## What no finite test decides

For any set of plays there is a patch that passes them all and fails another: it need only count higher, or roll a rarer number. So a proof
no longer says "Proved". It says that the recorded failure is gone, and how many other plays passed.

Nor can a test show that a patch has no use for the result of a call that `TICKREC_ALLOW_IMPORTS` names, since no result was recorded.
That is the user's word, and the report repeats it.

## What is left

After a play from step 0, a pointer to a literal is compared as far as the literal's first zero. The table of pieces has the length of an optimised
build's literals. But `g++ -O0` puts all of a file's literals in one piece, so any new text would then make every such pointer doubtful.

## Newly refused, and newly answered

| | Before | Now |
|---|---|---|
| A harmless patch to code, on a late mark | `inconclusive` | `identical`, from the window |
| A world that hides addresses in hashes, offsets or tags | Step 0, or `inconclusive` | Grafted |
| A new field or another set-up, on a late mark whose start is kept | `inconclusive` | Played from step 0 |
| Reordered, removed or resized fields, or a new field with `--afresh` | From the window | From step 0, or by `rebase` if the start is gone |
| A tuned constant that a constructor builds, a row added to a table that the world points into, or a number at a script's top level | From the window | From step 0 |
| A patch that makes the same unrecordable call as the original | A verdict | `inconclusive` until `TICKREC_ALLOW_IMPORTS` names it |
| Another copy of the same text | `identical` | `inconclusive` |
