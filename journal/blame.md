# How blame finds a write

Reaching a guilty line took seven commands and a gdb watchpoint, which showed the line after the write.

`blame` first follows the value by its path, as `history` does. It then plays only the step that changed it again, with hardware
watchpoints on the value's place before and after. A trap comes after its instruction, so the line is that of the byte before.

Two other ways were considered, and not built. Watching one address for the whole window loses a value that moves, as in a growing
vector. Protecting its page traps on every neighbour too.

Lua does not save its position before a plain assignment, so the saved one names an earlier line. The position comes from the
interpreter's registers instead, and only if exactly one of them follows an assignment.
