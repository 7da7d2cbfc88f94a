# How blame finds a write

Reaching a guilty line took seven commands and a gdb watchpoint, which showed the line after the write.
`blame` follows the value by its path, as `history` does, and then plays the step that changed it again under `ptrace`.
Watching one address for the whole window was not built, since it loses a value that moves.

## The first design could name a wrong line

It put hardware watchpoints on the value's places before and after the step. Reading it showed three faults.

| Case | What it would name | Now |
|---|---|---|
| `target.hp`, when `target` is aimed elsewhere | A write to the new object, before it was the target | The pointers, containers and tables on the path are watched too |
| Two lines change a string | The one that changed the first differing byte | All of the text is watched |
| A function ends by jumping to `memcpy` | Its caller | The step is played once more, with breakpoints on the stack's calls and on the jumps that they lead to |

So the path is now read again at every watched write, from the stopped process, a page at a time. It is also read with the watched bytes
put back. If that is not the last known value, something unwatched changed it, and that change is reported with no line.

Reading within a step shows states that no game code sees. A growing vector's old block is cleared, and Lua stores a value before its tag.
Such writes are joined to the next, and dropped if together they change nothing.

DWARF's call sites could recover tail calls without another play, but not through a virtual call. `-fno-optimize-sibling-calls` would not help
marks that exist. Neither was built.

Lua does not save its position before a plain assignment, so the saved one names an earlier line. The position comes from the
interpreter's registers instead, and only if exactly one of them follows an assignment.

## Guarded pages

Four debug registers cannot cover a path, and a virtual machine may have none. What does not fit has its pages made read-only.
That was first rejected because every neighbour's write traps too. Over one step it costs too little to tell from the noise below.
Five million writes to one page do outlast the limit on a traced step, and are refused.

## Measurements

Medians, on a 32-core machine at a load average of 60 to 150, so they are rough. The target is twice a re-run, plus 1 s.

| Mark | Runs | `rerun` | `blame` | Without debug registers | Target |
|---|--:|--:|--:|--:|---|
| Ashfall, 702 steps, local cluster, load 60 | 5 | 0.42 s | 0.62 s | 0.59 s | Met |
| The same, load 130 | 5 | 0.42 s | 0.85 s | 1.08 s | Met |
| Brawl, 900 steps, a file, load 130 | 3 | 1.7 s | 5.0 s | 4.2 s | Missed by 0.6 s |
| The same, load 145 | 3 | 2.1 s | 5.4 s | | Missed by 0.2 s |

`history` of Brawl's value alone takes 3.6 s. The rest includes playing again from the checkpoint to the step. Both have [since been mended](timing-blame-and-bisect.md).

A model that had read only the manual planted ten bugs, seven in C++ at `-O2` and three in Lua. Nine got the right line at once.
The tenth was refused, since its path gave a map's key in place of a position, and was right with the position.

## On the web page

"What wrote this?" is a view that a worker plays anew, with the command's own function. The page's kept timeline knows the step already, but it cannot look back past its steps,
and a second way to find a step could disagree with the first. The page asks only on a click, since an answer costs a re-run.

Three callers asked the route about 21 values for a minute, while one of two workers was killed every 6 s. All 323 answers equalled the command's, and so did all 947 after the search was split into parts.

## What remains

The line is the compiler's. In one trial gcc 12 at `-O2` moved a variant's store among the next line's instructions, and its line table gave the store to that line.
A server thread's stack is not read within a step, so a variable there gets its step and no line.
