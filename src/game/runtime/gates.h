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

// Each lane of a parallel loop has a stack in a span from LANE_STACKS, and one for its imports this
// far below. So the first is one of the game's, and the second is not.
#define LANE_STACKS 0x2a5e28000000
#define LANE_SPAN_BITS 26
#define LANE_STACK_BITS 21
#define LANE_IMPORTS_DISTANCE 0x40000000

// The size of a Lane (lanes.hpp), and where its members are.
#define LANE_BITS 6
#define LANE_ERROR 0
#define LANE_LACKS_TURN 4
#define LANE_LIBC_ERROR 8
#define LANE_HOST_STACK 16
#define LANE_OUTSIDE_DEPTH 24

// The other bits of MXCSR say which exceptions have happened.
#define MXCSR_MODES 0xffc0
// For xsave: SSE, and the upper parts of those registers in AVX and AVX-512.
#define VECTOR_PARTS 0x46
#define VECTOR_BYTES 1664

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
#define PURE 128      // It touches nothing but its arguments, so a job need not wait for its turn.
#define WATCHED 256   // No room records what it gives, so each call is noted. The loader sets this.
#define SCANS 512     // With WATCHED. Only a call whose format has it allocate is noted.
#define NO_STREAMS 1024   // A FILE* among its arguments is only a value to print.
#define KEEPS_ERRNO 2048  // What it leaves there says nothing, and is up to the machine.

// The size of each stand-in for a stream. There are the standard three, and one for each file.
#define STREAM_BITS 8
#define STREAM_COUNT 67
