# A control for each hand-over

## The problem

A hand-over corrects plain pointers. It cannot see an address that is kept as an offset or a hash, or tell that
a pointer is a key of a Lua table. The report only said so. Six tests in `test_prove.py` showed what that meant: five
patches that changed nothing in the window were said to differ, and one that fixed nothing was proved.

## Options

| Option | Why not |
|---|---|
| Search harder | An offset or a hash is any number |
| Move nothing: relink the patch at the original's addresses | It needs relocations that stored builds lack, and a struct that grows must still move |
| Play the patch from step 0 | It takes 27 s on average, the start may be evicted, and a patch that differs earlier settles nothing |
| Shift the whole original library | Offsets between two functions, the usual kind, would survive |
| Shift it, give each function's address to a jump of its own, and move the tables that the patch moves (2e79471) | Chosen |

Only the last was built. If the unpatched code plays differently after that, the report is refused.

Code is not disassembled. A function's address is taken by a relocation or by `lea`, and seven bytes that look like
a `lea` and also lead exactly to a function are one. The distances are not random: with three slots, a random one
would leave a Lua key in its slot one time in three. They are chosen to change every small remainder.

## Its cost

A third build beside the other two would have broken the 1 s target on two cores. So the control runs only when
a report would put something down to the patch, and only from the last step at which the two worlds were alike in
every word. That is usually one step.

| The control of a late difference | Reference room | 1,500 pages a step |
|---|--:|--:|
| Its start is sent as changed pages | 56 ms | 659 ms |
| The same, or as a new file if over a twelfth has changed | 46 to 69 ms | 56 to 63 ms |

The same commit took the copy out of every hand-over, which fell from 40 ms to 11: all children map one file
copy-on-write, and only changed pages are compared.

The control's original is usually mimicked, so its process is no longer sent the changed pages until it must play. Its
hand-over searches only the pages in which the patch's found pointers, and those written since. Together they took a
late difference's control from 74 ms to 43 in the reference room, at a load of 13.

## Parting the data

One distance for all constants and globals keeps the offsets between them, so those were missed. Moving each by
itself needs to know which table an address means, and the end of one is the start of the next. Relocations would
not tell, as a static's is made relative to its section. So the data is parted only where the patch parts it, and
that control is trusted less. If it agrees, it is the only one that runs. If not, the plain one runs too, and the
parted one counts only if it changed a field that the patch changed.

A late change to each of 46 small games, in five pairings of compiler and optimisation, never broke the parted code.
It did under clang and at -O0 until the end of the list of constructors stopped being the address of a table. Copying only the constants that the
patch moves was not enough either: the stale offset led to the old copy.

## What no control can show

The original's code cannot be given the patch's layouts. So 16 patches that a studio might write were each compared
with `--from 0`. With gcc, eight that changed nothing were said to differ, and one that added a registration was said
not to. Each left something out of date that no declaration shows: a pointer to a virtual member, a row of a table,
the order of two statics, a delegate's captures, a counted id, a retyped buffer, a struct in a `std::any`. Under
clang a coroutine's frame did too. Debug information or a symbol that the world points to betrays each of them, so
they are refused, and the registration is named. `tests/games/tinkerer.cpp` has them.

A review then found seven more that were said to differ. A moved row had been known only by the rest of its table having
shifted whole, which missed a row added before the first, swapped rows, an added row beside an edited one, and wider rows.
Rows are now compared one by one. The fifth swapped two C functions, each with a static named `count`. The last two changed
a global's symbol, by making it `static` or by giving its function a parameter.

So was a new field in a struct that only an undescribed pointer owned. Refusing whenever an undescribed heap block had that
struct's size was tried first, and refused two patches of the tests that are fine. Such pointers are now followed where their
place is known: in globals, and in members of described structs.

The worst needed no patch at all. A `const` global took the patch's value if its contents differed, and those of a
`Pool* const` do as soon as the game plays. So the recorded build, given as its own patch, differed. Constness is now followed
through pointers and containers. A changed `const` container that the world points into was at first refused, but under clang
padding alone made an unchanged one differ. The world keeps its own instead, and the report says so.

## Everyday patches

About 90 more patches, each to a game of a few lines, were compared with `--from 0` under gcc and clang. Most of the wrong
reports were of four kinds, and `tests/games/sentry.cpp` has them.

| Kind | What was done |
|---|---|
| A type changed where neither the schema nor its check looked: an enum's last enumerator, which was taken for a count; unnamed enums; a listed `variant` | Refused |
| A pointer into a literal was followed by the rest of its text alone, so an end pointer went to any zero byte | It follows the whole text |
| A number's meaning changed: an index, a mask, an unsigned -1 | Named. Nothing shows whether the world keeps one, and refusing would catch most new rows and enumerators |
| The patch changed what had already run, such as a function's `static const` table, and "No difference" stood alone | Every report says so. Running the initialiser again would be wrong for a static that is set from the world |

The check for moved rows had also been blind, under gcc, to `constexpr` tables in a namespace or a class. Their debug
information has a value and no address, so they are now found by name and size.

## A wrong guess

The first test of an offset passed without a control. The stale offset led into the padding after a function,
which slid into the right one.
