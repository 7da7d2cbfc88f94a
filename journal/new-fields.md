# Handing over everyday changes of type

**Problem.** A field that was added to an undescribed struct was never handed over, since debug information has no default
values. Nor were resized elements of a deque, an Abseil table or a pool. The counts of right answers hid that, because a short
session is replayed from step 0. Of set 3's 198 answers, 131 came by hand-over and 67 from step 0, as did 10 of its 18 changes of
fields. A room over 20 minutes old has no such way out.

## Where a new field's value comes from

| Option | |
|---|---|
| Zeros | On paper: zero can switch the patch off, and show no difference |
| Call the constructor | On paper: it is mostly inlined, may need arguments, and C has none |
| Two fillings that must agree | On paper: `if (owner != client)` goes the same wrong way for both |
| **Watch the patch make values, in a room of its own** | Needs nothing from the game. It also shows a field that has no one first value, such as a time of birth |

The first version (0251f36) used the learnt value everywhere, and believed any verdict. That was wrong. A test of whole sessions
found a counter that heals on every 50th hit: started afresh it showed no difference, and from step 0 it differed inside the window.
Five of six such patches got a wrong step or none. The ground truth of `bench/verdicts` could not show it, since it too switches a patch on at the window.

So step 0 was used wherever it was in reach. Elsewhere, until [a stricter rule](new-state.md) replaced the middle two of these:

- A new room is handed over half way, and must play as it does if the patch plays it all. That finds a cached total.
- `rerun` gives no verdict if play was seen to change the field. Trying other values was not enough: `now - last_hit > 60` is true
  for zero, for one and, since it is unsigned, for a large number.
- No difference must also hold for two other values, in case play changed the field after the rehearsed minute.
- A proof is of the patch as it takes over, and its report says that the field starts afresh.

## Containers

All go by the old rule: move the elements, then correct every pointer. A deque gets new blocks, since their length depends on
the element's size. Even an empty one does, which had been missed. An Abseil table keeps its control bytes, whose address salts its
hashes, and the linker pins the constant that seeds them. A pool is raw memory whose size changes in step with a struct's.

## Set 4

200 patches, of which nine in ten change a type or a table. The truth was made before any run, but by the author of this code, and 104 of the
patches are a grid of 13 structs and common uses of a new field.

| Run | Right | Wrong | No answer | Of the answers, handed over | Fixes proved, of 8 |
|---|--:|--:|--:|--:|--:|
| **First**, at 0251f36 with the fixes for Cube 2 | 189 | **3** | 8 | 100 | 7 |
| At 4afc231 | 194 | 0 | 6 | 62 | 8 |
| The same with `--late`, as in an old room | 194 | 0 | 6 | 89 | 8 |

The last two are not first runs. An old room has no step 0 to fall back on, so `rerun` would answer only those 89. None of 100
unrelated patches was proved, in the first run or the second row. Set 3 keeps its 198 answers, with 135 handed over.

Two of the first run's three were one fault: links between a pool's 12-byte slots are unaligned, and were compared as bytes.
The third was the judge's, which passed over a reload whose only effect was debatable state. A second run had two more, from
the fix: a `void*` to a slot was taken for a pointer to its first field, which the patch had moved.

| Still goes to step 0 | Why |
|---|---|
| A field that play changes, for `rerun` | Its past is unknown |
| A field that is set from arguments, or changed in a value's first step | It has no one first value |
| A lambda's new capture | The same, nearly always |
| A type in a union, in Lua userdata or in an arena of many sizes | Nothing says where its values are |

A renumbered enum together with a change to integers has no answer from step 0 either.

## Cube 2

[bench/cube2](../bench/cube2/README.md) found three faults that no made-up game had. Its commands are templates numbered by
`__LINE__`, so every patch renamed them. Unnamed enums of different classes that start alike were taken for one that is renumbered.
And a block of 64 entries of 56 bytes was inferred to be 75 of 48, so that one byte of a pointer was compared alone.

## A library with no debug information

Once Brawl's heaps parted, stale pointers in Chipmunk's pools paired unrelated blocks, and each pair led to more: over a million
unsettled findings, and minutes for a step. An untyped block now has one partner, and the same re-run ends in 7 s, as inconclusive.
Following doubtful pointers last, and forgiving those that had not changed, left 109 of 333 unequal parts, and was dropped.
