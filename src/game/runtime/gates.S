// Every call from a game to another library passes through a gate, which gates.cpp puts in its way.
//
// Code from outside the world leaves its process's addresses in its frames and registers. The next
// unnamed temporary, which no compiler option zeroes, would carry them into the world in the bytes
// that it leaves unset. So an import runs on another stack, and only its result comes back.
#include "game/runtime/assembly.h"

// A variadic function's arguments cannot be counted, so this many bytes of them are passed on.
#define ARGUMENT_BYTES 1024

// Above the arguments on the import's stack.
#define FRAME_BYTES (ARGUMENT_BYTES + 32)
#define GAME_STACK ARGUMENT_BYTES(%rsp)
#define TRAITS ARGUMENT_BYTES + 8(%rsp)
#define LANE ARGUMENT_BYTES + 16(%rsp)

// Of the game's stack pointer in %r10.
  .macro note_lane
  movabs $-LANE_STACKS, %rax
  add %r10, %rax
  shr $LANE_STACK_BITS, %rax
  cmp $1 << (LANE_SPAN_BITS - LANE_STACK_BITS), %rax
  jb 1f
  xor %eax, %eax
1:
  shl $LANE_BITS, %rax
  mov %rax, LANE
  lea tickrec_lanes(%rip), %rax
  add %rax, LANE
  .endm

// Set by a server's runtime, if the processor has AVX.
  .section .bss.tickrec_clears_uppers, "aw", @nobits
  .globl tickrec_clears_uppers
  .hidden tickrec_clears_uppers
  .type tickrec_clears_uppers, @object
tickrec_clears_uppers:
  .zero 1
  .size tickrec_clears_uppers, 1

  function tickrec_gates, GATE_BYTES
  .set index, 0
  .rept GATE_COUNT
  .balign GATE_BYTES
  lea tickrec_imports + 16 * index(%rip), %r11
  jmp tickrec_pass_gate
  .set index, index + 1
  .endr
  .cfi_endproc  // It has no size, so that each gate goes by the name of its import.

// Calls the Import at %r11 with its own caller's arguments.
  function tickrec_pass_gate
  testb $QUICK, 8(%r11)
  jz tickrec_pass_full_gate
  jump_unless_on_game_stack .Lstay, %r10
  switch_stacks 16
  mov %r10, (%rsp)
  .cfi_escape 0x0f, 5, 0x77, 0, 0x06, 0x23, 8  // The caller's frame is at [%rsp] + 8.
  mov %r11, 8(%rsp)
  call *(%r11)
  mov 8(%rsp), %r11
  mov (%rsp), %rsp
  .cfi_def_cfa %rsp, 8
  xor %edx, %edx
  testb $SIGN_ONLY, 8(%r11)
  jz 1f
  test %eax, %eax
  setg %dl
  sar $31, %eax
  or %edx, %eax
  xor %edx, %edx
1:
  pxor %xmm0, %xmm0
  pxor %xmm1, %xmm1
  clear_vector_uppers
  clear_scratch_registers
  ret
  end tickrec_pass_gate

  function tickrec_pass_full_gate
  testw $FEW_ARGUMENTS | NO_STREAMS, 8(%r11)
  jz .Lfind_streams
.Lchoose_stack:
  jump_unless_on_game_stack .Lstay, %r10
  .cfi_remember_state
  switch_stacks FRAME_BYTES
  mov %r10, GAME_STACK
  // The caller's frame is at [%rsp + 1024] + 8.
  .cfi_escape 0x0f, 6, 0x77, 0x80, 0x08, 0x06, 0x23, 8
  movq %rax, %xmm8
  note_lane
  mov 8(%r11), %rax
  mov %rax, TRAITS
  test $FEW_ARGUMENTS, %al
  jz .Lcopy_arguments
.Lcall:
  mov LANE, %rax
  cmpb $0, LANE_LACKS_TURN(%rax)
  je 1f
  testb $PURE, TRAITS
  jnz 1f
  call tickrec_wait_at_gate
1:
  testw $WATCHED, TRAITS
  jz 1f
  call tickrec_note_at_gate
1:
  mov LANE_LIBC_ERROR(%rax), %r10
  mov LANE_ERROR(%rax), %eax
  mov %eax, (%r10)
  movq %xmm8, %rax
  call *(%r11)
  testw $KEEPS_ERRNO, TRAITS
  jnz 1f
  mov LANE, %r10
  mov LANE_LIBC_ERROR(%r10), %rcx
  mov (%rcx), %ecx
  mov %ecx, LANE_ERROR(%r10)
1:
  mov TRAITS, %ecx
  xor %esi, %esi
  test $NO_RAX, %cl
  cmovnz %rsi, %rax
  test $NO_RDX, %cl
  cmovnz %rsi, %rdx
  test $NO_XMM0, %cl
  jz 1f
  pxor %xmm0, %xmm0
1:
  test $NO_XMM1, %cl
  jz 1f
  pxor %xmm1, %xmm1
1:
  test $WATCHED, %ecx  // An unknown function may give a whole vector.
  jnz 1f
  clear_vector_uppers
1:
  mov GAME_STACK, %rsp
  .cfi_remember_state
  .cfi_def_cfa %rsp, 8
  clear_scratch_registers
  ret
  .cfi_restore_state

// A fibre's stack may end where the world does.
.Lcopy_arguments:
  movq %rcx, %xmm9
  mov $ARGUMENT_BYTES, %ecx
  add $8, %r10
  movabs $WORLD_ADDRESS, %rax
  cmp %rax, %r10
  jb 1f
  mov HEAP_END_OFFSET(%rax), %rax
  sub %r10, %rax
  and $-16, %rax
  cmp %rcx, %rax
  cmovb %rax, %rcx
1:
  movups -16(%r10, %rcx), %xmm10
  movaps %xmm10, -16(%rsp, %rcx)
  sub $16, %rcx
  jg 1b
  movq %xmm9, %rcx
  jmp .Lcall
  .cfi_restore_state

// Another thread, the server, or a callback from an import.
.Lstay:
  testw $WATCHED, 8(%r11)
  jz 1f
  call tickrec_note_at_gate
1:
  jmp *(%r11)

// The game knows its streams only by stand-ins.
.Lfind_streams:
  movq %rax, %xmm8
  .irp argument, rdi, rsi, rdx, rcx, r8, r9
  lea tickrec_stream_stand_ins(%rip), %r10
  neg %r10
  add %\argument, %r10
  ror $STREAM_BITS, %r10
  cmp $STREAM_COUNT, %r10
  jae 1f
  lea tickrec_streams(%rip), %rax
  mov (%rax, %r10, 8), %\argument
1:
  .endr
  movq %xmm8, %rax
  jmp .Lchoose_stack
  end tickrec_pass_full_gate

// Calls `callee` with the Import at %r11, and keeps every register that the gate still needs.
  .macro call_at_gate name, callee
  function \name
  .irp kept, rax, rcx, rdx, rsi, rdi, r8, r9, r11
  push %\kept
  .cfi_adjust_cfa_offset 8
  .endr
  sub $9 * 16 + 8, %rsp
  .cfi_adjust_cfa_offset 9 * 16 + 8
  .irp number, 0, 1, 2, 3, 4, 5, 6, 7, 8
  movups %xmm\number, 16 * \number(%rsp)
  .endr
  mov %r11, %rdi
  call \callee
  .irp number, 0, 1, 2, 3, 4, 5, 6, 7, 8
  movups 16 * \number(%rsp), %xmm\number
  .endr
  add $9 * 16 + 8, %rsp
  .cfi_adjust_cfa_offset -(9 * 16 + 8)
  .irp kept, r11, r9, r8, rdi, rsi, rdx, rcx, rax
  pop %\kept
  .cfi_adjust_cfa_offset -8
  .endr
  ret
  end \name
  .endm

  call_at_gate tickrec_wait_at_gate, tickrec_wait_for_turn
  call_at_gate tickrec_note_at_gate, tickrec_note_import

// As tickrec_wait_for_turn(), but it keeps the upper parts of the vector registers too.
  function tickrec_wait_keeping_vectors
  push %rbp
  .cfi_adjust_cfa_offset 8
  .cfi_rel_offset %rbp, 0
  mov %rsp, %rbp
  .cfi_def_cfa_register %rbp
  sub $VECTOR_BYTES, %rsp
  and $-64, %rsp
  xor %edx, %edx
  .irp offset, 512, 520, 528, 536, 544, 552, 560, 568  // Its header.
  mov %rdx, \offset(%rsp)
  .endr
  mov $VECTOR_PARTS, %eax
  xsave (%rsp)
  call tickrec_wait_for_turn
  xor %edx, %edx
  mov $VECTOR_PARTS, %eax
  xrstor (%rsp)
  leave
  .cfi_def_cfa %rsp, 8
  ret
  end tickrec_wait_keeping_vectors

  function tickrec_ask_scheduler
  lea tickrec_scheduler(%rip), %r11
  jmp tickrec_pass_gate
  end tickrec_ask_scheduler

  function tickrec_ask_loader
  lea tickrec_loader(%rip), %r11
  jmp tickrec_pass_gate
  end tickrec_ask_loader

  function tickrec_call_import
  mov %rsi, %r11
  jmp tickrec_pass_gate
  end tickrec_call_import

  .section .note.GNU-stack, "", @progbits
