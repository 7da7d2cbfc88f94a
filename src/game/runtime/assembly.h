// Macros for the assembly files.
// clang-format off
#include "game/runtime/gates.h"

  .macro function name, alignment=16
  .section .text.\name, "ax", @progbits
  .balign \alignment
  .globl \name
  .hidden \name
  .type \name, @function
\name:
  .cfi_startproc
  .endm

  .macro end name
  .cfi_endproc
  .size \name, . - \name
  .endm

  .macro load register, from
  mov \from, \register
  .endm

  .macro jump_unless_on_game_stack label, scratch
  movabs $-GAME_STACK_BOTTOM, \scratch
  add %rsp, \scratch
  shr $GAME_SPAN_BITS, \scratch
  jnz \label
  .endm

// Leaves the game's stack pointer in %r10, and that many bytes on the stack for its lane's imports.
  .macro switch_stacks frame_bytes
  movabs $-LANE_STACKS, %r10
  add %rsp, %r10
  shr $LANE_SPAN_BITS, %r10
  mov %rsp, %r10
  .cfi_def_cfa_register %r10
  jnz 1f
  or $(1 << LANE_STACK_BITS) - 1, %rsp
  sub $LANE_IMPORTS_DISTANCE + \frame_bytes - 1, %rsp
  jmp 2f
1:
  movabs $IMPORT_STACK_TOP - \frame_bytes, %rsp
2:
  .endm

// A server's thread keeps the upper parts of the vector registers in the world, dead or alive. So
// they must not depend on whether code from outside has cleared them.
  .macro clear_vector_uppers
  cmpb $0, tickrec_clears_uppers(%rip)
  je 9f
  vzeroupper
9:
  .endm

// Those that a caller neither keeps nor finds a result in.
  .macro clear_scratch_registers
  .irp cleared, ecx, esi, edi, r8d, r9d, r10d, r11d
  xor %\cleared, %\cleared
  .endr
  .irp number, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
  pxor %xmm\number, %xmm\number
  .endr
  .endm
