// What gates.cpp and the assembly files share.
#pragma once

// A game's code is on one of its own stacks, which may be a fibre's in its world, when the stack
// pointer is within 2^GAME_SPAN_BITS bytes above GAME_STACK_BOTTOM.
#define GAME_STACK_BOTTOM 0x2a5dff800000
#define GAME_SPAN_BITS 33
#define WORLD_ADDRESS 0x2a5e80000000
#define HEAP_END_OFFSET 16

// Imports run on this stack. It is below the game's, as a debugger expects a callee's frame to be.
// The game's thread_local variables follow it.
#define IMPORT_STACK_TOP 0x2a5df0000000
#define IMPORT_STACK_BYTES 0x800000

// One gate for each entry of the dynamic symbol table, as far as these go.
#define GATE_COUNT 2048
#define GATE_BYTES 16

// An import's traits. With none, a gate assumes nothing of its arguments or its result.
#define FEW_ARGUMENTS 1  // All in registers, and none a FILE*.
#define NO_RAX 2         // No result comes in that register.
#define NO_RDX 4
#define NO_XMM0 8
#define NO_XMM1 16
#define QUICK 32      // It has few arguments, returns an integer and leaves errno alone.
#define SIGN_ONLY 64  // With QUICK. The size of its result may depend on the processor.

// The size of each stand-in for a standard stream.
#define STREAM_BITS 8
