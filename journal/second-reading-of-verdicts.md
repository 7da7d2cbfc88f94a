# A second reading of the verdicts

## The problem

[The new verdicts](verdicts-by-graft.md) changed many tests, and turned some expected failures into assertions of the present answer.
Their authors could have been too kind to either. So a model that wrote neither the code nor the tests used the product, and then read both.
It wrote a few fixes and three changes to tests, which are named below and have had no second reader.

## Using it

Each small game printed its state in every step. The original and the patch each ran in a live room from step 0, and the first line that
differed was the truth. The cases were chosen to break it, after reading the code, so they give no rate of errors.

| Tried | Cases |
|---|--:|
| C++ patches, by g++ and Clang at `-O2`. Of these, 15 also at `-O0` and with LTO, and 13 on marks of ff0cc037 | 77 |
| Patches to an `OWN_MEMORY` engine | 9 |
| Lua patches | 51 |
| Rebases | 13 |
| Proofs in games that make, rename and read back files | 12 |
| Conditions in checks | 66 |

A cluster also ran batches on a worker, exports, rebases, `--serve` and `--take-over`, with patches that crash and damaged libraries. No server died.

| Found | Now |
|---|---|
| A patch that set its new field at a join was `equivalent` with a warm cache, and differed with a cold one | [A cached world gives only a preview](cached-worlds.md) |
| `identical` for an edit to `call_once`, to a lazy `unique_ptr`, or to a virtual function that a static's initialiser calls | Played from step 0 |
| `identical` or `equivalent` for an engine's new state that `save` leaves out | Differs in the right step |
| `proved` with `--afresh` for a patch that cures a bug 300 times, which ff0cc037 caught | The counter is read and run out in the game's process. The reader's first fix used a world from step 0, which a late mark lacks |
| "Differs" in the window's first step, for a field that went from milliseconds to microseconds | Played from step 0 |
| A wrong first step, in a fibre's saved registers | The right step |
| A Lua coroutine went on from another `wait()`, or kept its old loop's bounds | Played from step 0 |
| `equivalent` for storing another Lua function that has the same body | Differs |
| A rebase kept a tuned static's old value in silence | It names the static |
| No graft for a game's first `std::cerr`, a moved `source_location`, a new lambda, or an edit beside a static map | Grafted |

No play's disk gave a wrong answer, but only 3 of the 12 true fixes were proved, and the rest were `inconclusive`. ff0cc037 also proves 3.

## The changed tests

Most are stricter: a doubt became a verdict and a step. These were not.

| Test | Why | Now |
|---|---|---|
| One each in `test_library_settings.py` and `test_compared_state.py` | "Not `identical`" also passes for `equivalent` | The reader made them name their verdicts |
| What set-up read, in `test_files.py` | Its export now has step 0, so no mark had to keep those readings | The reader added a mark whose start is gone |
| 34 refused patches in `test_patches.py` | Any obstacle passed | Each names its kind |
| A stale pointer, in `test_sharing.py` | It now passes for "Differs", if the pointer was doubted first | Accepted, as the pointer does lead to another object |

Others ask for less because the product now answers less, and that is a loss, though not a wrong answer. Seven true fixes whose plays need another program's files
are no longer proved. Equal leaks and a second copy of a text are `inconclusive`. A change of layout needs step 0 or a rebase.

## The known issues of ff0cc037

The expected failures that were kept, and most of their replacements, were run.

| Wrong verdict or check | Finding |
|---|---|
| Old files in a play; a dead value's new field; the three on reloaded scripts; scaled offsets; `std::cout`'s format and an engine's settings; a tag in an arena; the three on a table's or an array's end; `fire<5>`; statics' initialisers; the keys of hash tables; a reordered base | The tests pass |
| A wrong name of an enum; the order of enums; wide texts; a key in brackets | The tests pass. [The two cases that are called no faults](typed-values-in-checks.md) do each contradict another test |
| A `#define` renumbered alone; `__COUNTER__` through a template | Agreed. Each compiles to the same code as an edit that is meant to differ |
| Sorting by address; a union's leftovers; a struct in an array of numbers | Agreed. The game can read the difference, and the report gives both values |
| A pointer to a deleted object | Agreed where it differs. It can still be `inconclusive`, and keeps its row |
| A patch that relies on a capacity from its own past | Agreed, by rule 21. But that is now the default answer on every mark, and not only after 20 minutes |
| A far limit, and a far rarer bug | Agreed that no finite test decides them. The sentence is true, but a script still sees `proved` and exit code 0 |
| A patch that uses an unrecorded call's result | Disagreed at first. The tests had no room that allowed the call, though any such room must, and that patch was "Fixed" in silence. Nothing can decide it, and the report now names the call and the condition |
| A literal that differs after a zero | Right after a graft. It was still wrong from step 0, where the reader has made it `inconclusive`: a literal ends at the next place that the build refers to |

| Mark that does not re-run | Finding |
|---|---|
| A breakpoint that the room outlived; `stdout` and scopes | The tests pass |
| `rdtsc` in untyped assembly, or on an engine's thread | F8 now says that it cannot be re-run. Agreed |
| Outside state and racing jobs | Agreed that a room cannot know: the same game's other marks re-run. F8 now claims only what is known. The marks still do not re-run |
| An `rdtsc` that a profiler shares | Agreed that the log cannot tell those readings apart, but not that nothing could mend it. [A counter that stands still would](bugs/rdtsc-saved-but-diverges.md). It is a trade-off, and rightly stays open |
| An engine that asks again, in two rows | Mended only while step 0 was kept. The reader then [mended it up to a limit](first-answers.md) |
| A write from outside the game | Agreed that [no fix is possible](bugs/missed-write-goes-unnoticed.md): the write is in no log, so no re-run can repeat it |

## What still misleads

- An edit to a table that is filled under `if (table.empty())`, or by `t = t or {...}`, makes no difference in the window. Nor does a new Lua key have a past. `--from 0` asks about both.
- With Clang, a renumbered list of `constexpr` numbers is grafted and differs at once. With g++ it is `inconclusive`. (Since mended: Clang numbers a unit's own file 0, and those constants were skipped.)
- So does a field that goes from one struct to another of the same shape, such as degrees to radians, if each build uses only one of them. That looks like a new name.
