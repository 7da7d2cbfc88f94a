# Letting all of the state decide

## The problem

Only described fields decided whether a patch differed. Of 90 everyday cases in two games, 30 were wrong. The largest kind
was a first step named too late, because the state that changed first was a global, a derived class's member or a Lua table.
On 200 patches of three games that describe next to nothing, 72 verdicts were wrong, even once set-up and scripts were applied.

All other memory was compared word by word and "reported apart", since the order of allocation alone could make it differ.
The hand-over had two models of types, the schema and a summary of the debug information that matched them by their names' text.
Each false verdict had added a rule, such as that a last enumerator may move if its name has "last" in it.

## What was chosen

**One model of types**, read from the debug information. The schema only adds defaults and names. Comparing, handing over,
`inspect` and checks all use it. Reading it takes about 7 ms for each build of Ashfall.

**Two worlds are equal if all that is reachable is**, with pointers paired one to one. Three layers keep that cheap:

1. *The mirror.* If no type changed and the worlds are alike word for word, they are equal, and no type is looked at.
   Most patches stay there until their first difference.
2. *A graph of parts.* Comparing a part records the bytes that it read and the parts that it led to. After a step only the
   parts whose bytes changed are compared again. Parts are counted, and dropped when nothing leads to them.
3. *A whole walk*, only when the graph says that something may differ. It alone gives findings, so a stale part
   can cost time and never a verdict.

**What is inferred has less standing than what is declared.** A difference is state, or it is unsettled with a reason. A hand-over
that is in doubt is refused outright, because a replay from step 0 answers most such patches exactly.

## Numbers

`comparison-bench`, median CPU time for a step, on a machine that was shared and busy. 20,000 monsters, of which 2,000 move and 20
are replaced in each step, beside a 30 MB map.

| | C++, 844 pages a step | Lua, 1,339 |
|---|--:|--:|
| A whole walk at every step | 125 to 270 ms | 100 to 220 ms |
| The graph | 24 ms | 32 ms |
| And a part that leads where it did looks no child up; lists are not sorted again | 8.3 ms | 14 ms |
| And runs that hold pointers are cut at 512 bytes, not 4 KiB | 5.6 ms | 13 ms |
| The mirror, while heaps are alike | 0.3 ms | 0.3 ms |

Ashfall takes 0.02 ms a step, and 4 ms to hand over. What is left in Lua is one table of 20,000 entries, which is a single part and is
read again whenever an entry changes. Cutting its array into slices is the next thing to try.

| | Wrong before | Wrong now | No answer now |
|---|--:|--:|--:|
| The 90 cases | 30 | 1, a renumbered `#define` | 1 |
| 200 unseen patches, first run | 72 | 0 | 1 |

[judging-verdicts.md](judging-verdicts.md) has the later sets.

## Decisions that could have gone the other way

- **A mutable global is state from step 0**, even if nothing ever writes it. Treating an unwritten one as a constant would name the
  step at which it is first used, which is wrong for a difficulty that the game later raises.
- **A Lua value is a constant until it is written.** Lua has no `const`, and "`MOBS[2].bite` differs at step 0" tells nobody anything.
  So a difference that is there from the start is watched, with the tables that hold it, and is dated back if one is written.
- **A new field with no known default is not handed over.** Zero looks harmless, but if the patch's code gives the field 5, zero can
  switch the patch off and show "no difference". Debug information has no default member initialisers. Handing over twice with
  different fillings would show that a field's first value does not matter. That was not built.
- **After a renumbering, only "no difference" is believed.** Nothing shows that an `int` holds an enumerator. Whether a last
  enumerator is a count is now told by an array whose length follows it, and not by its name.
- **Spare slots of a pool are state.** Nothing says which are dead. In an arena of bytes, what no typed pointer reaches is unsettled.
- **In a library with no debug information only floats settle a difference.** Such code copies stale stack into padding. With no
  exception, every patch that moved a Chipmunk body was inconclusive. This is the one rule that goes by what bytes look like to say "differs".

## What went wrong

- A pointer's target, compared again, found its own earlier part and let go of the rest of its block. A change after the end of a C
  struct was then missed, but only once the heaps had parted. The 90 cases did not show it. A test that makes each change twice, with
  and without clutter in the heap, did at once.
- A pointer that had not changed was at first assumed to dangle if its target's class or size differed. That would also have hidden an
  object that is replaced at its own address. It is now unsettled, and only if the two addresses differ.
- `math.random` seeds itself from the address of its state, so a field added to the root made Lua games inconclusive at step 0.
- The control from step 0 moved all data together, so an offset between two globals passed as the patch's doing.
