# The limits that a verdict still has

**Problem.** The manual listed kinds of game that get a wrong verdict. The first four below were each written as a small game, with a patch
that is harmless. [unreached-blocks.md](unreached-blocks.md) and [lua-keys.md](lua-keys.md) have two more kinds.

| Kind | Got | Now |
|---|---|---|
| An open `std::ofstream`, and a patch to what it logs | "Differs" behind a `void*`, with full debug information, or if the text reads as floats. Otherwise inconclusive | Always inconclusive. A `filebuf` is known by its vtable or its name |
| A dangling pointer, whose memory a container has again in one world | "Differs", if the heaps parted in that very step | Unsettled, if it has one value in both worlds |
| A `std::set` of pointers that the game plays in order, and a patch that adds a temporary | "Differs" | The same |
| A stored `offsetof` that only the patch uses, and a patch that swaps the fields | "Differs" | The same |

An open file's buffer is not simply left out, because the same memory holds what the game has read and has yet to use.

## Why the rest cannot be decided

**A hidden address or offset that only the patch uses.** The world holds the number 8. Whether that is an offset was known only to the
compiler, in code that ran before the window, and nothing of it reaches debug information. The control finds a hidden address by its use, and
the original never uses this one. A new room would show the number to differ, but only if it is stored in the steps played, and
every patch that moves code would pay for that room. Doubting every patch that moves code or fields would doubt nearly all. A renumbered
`#define` or `constexpr` is the same case.

**Order by heap address.** The patched build really does play differently, and would in a live room. What cannot be told is whether the
author meant it. A control with other allocations would often keep the order by chance. Doubting each table of pointers whose order differs
would cost the answer in every game that only looks things up in one, and would miss `std::sort`.

**Other dangling pointers.** A block can be freed and allocated again within a step, or before the window, and leave no trace. Where only
plain pointers lead to it, the stale one and the good one are then alike. Telling them apart needs an allocator that never uses an
address twice, which would change every world.

**Another library's container.** Debug information does not say which members are its capacity. Each library needs a reader, as Abseil's has.
