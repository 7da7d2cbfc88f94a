// How a server's threads give up the processor.
#include "game/runtime/assembly.h"

// void tickrec_switch_stack(uint64_t* from, uint64_t to) leaves a SavedRegisters (thread_table.hpp)
// on this stack and its address in `from`, and goes on from the one at `to`.
  function tickrec_switch_stack
  .irp kept, rbp, rbx, r12, r13, r14, r15
  push %\kept
  .cfi_adjust_cfa_offset 8
  .cfi_rel_offset %\kept, 0
  .endr
  push $0
  .cfi_adjust_cfa_offset 8
  stmxcsr (%rsp)
  andl $MXCSR_MODES, (%rsp)
  fnstcw 4(%rsp)
  mov %rsp, (%rdi)
  mov %rsi, %rsp
  ldmxcsr (%rsp)
  fldcw 4(%rsp)
  add $8, %rsp
  .cfi_adjust_cfa_offset -8
  .irp kept, r15, r14, r13, r12, rbx, rbp
  pop %\kept
  .cfi_adjust_cfa_offset -8
  .cfi_restore %\kept
  .endr
  xor %eax, %eax
  xor %edx, %edx
  pxor %xmm0, %xmm0
  pxor %xmm1, %xmm1
  clear_vector_uppers
  clear_scratch_registers
  ret
  end tickrec_switch_stack

// A new thread returns into this.
  function tickrec_start_thread
  .cfi_undefined %rip  // Backtraces end here.
  call tickrec_run_thread
  ud2
  end tickrec_start_thread

// And a new member of a team into this.
  function tickrec_start_member
  .cfi_undefined %rip
  call tickrec_run_member
  ud2
  end tickrec_start_member

  .macro each_argument action
  .set offset, 0
  .irp argument, rdi, rsi, rdx, rcx, r8, r9, rax, r10, r11
  \action %\argument, offset(%rsp)
  .set offset, offset + 8
  .endr
  .endm

// It starts with a Registers (interruptions.cpp).
#define SLICE_FRAME_BYTES (128 + VECTOR_BYTES)
#define SLICE_STACK 120

// Leaves their address in %rdi.
  .macro save_vectors
  xor %edx, %edx
  .set offset, 512  // From its header on, xsave leaves what is unused as it was.
  .rept (VECTOR_BYTES - 512) / 8
  mov %rdx, 128 + offset(%rsp)
  .set offset, offset + 8
  .endr
  mov $VECTOR_PARTS, %eax
  xsave 128(%rsp)
  lea 128(%rsp), %rdi
  .endm

  .macro each_vector move, at
  .irp number, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
  .ifc \move, save
  movups %xmm\number, \at + 16 * \number(%rsp)
  .else
  movups \at + 16 * \number(%rsp), %xmm\number
  .endif
  .endr
  .endm

// Each function of a server calls this first. It keeps every register, since a compiler that knows
// the function may keep a value in any. Unless the thread is interrupted, it leaves no trace of
// where a slice ended.
  .globl tickrec_count_call
  .hidden tickrec_count_call
  function __wrap___fentry__
tickrec_count_call:
  cmp tickrec_counted_bottom(%rip), %rsp
  jb 1f
  cmp tickrec_counted_top(%rip), %rsp
  jae 1f
  cmpl $0, tickrec_lanes + LANE_OUTSIDE_DEPTH(%rip)
  jne 1f
  decq tickrec_calls_left(%rip)
  js 2f
1:
  ret
2:
  xchg %r11, tickrec_spare_word(%rip)
  mov %rsp, %r11
  .cfi_def_cfa_register %r11
  movabs $IMPORT_STACK_TOP - SLICE_FRAME_BYTES, %rsp
  mov %r11, SLICE_STACK(%rsp)
  .cfi_escape 0x0f, 6, 0x77, 0xf8, 0, 0x06, 0x23, 8  // The caller's frame is at [%rsp + 120] + 8.
  mov tickrec_spare_word(%rip), %r11
  each_argument mov
  .irp kept, rbx, rbp, r12, r13, r14, r15
  mov %\kept, offset(%rsp)
  .set offset, offset + 8
  .endr
  save_vectors
  mov %rsp, %rdi
  call tickrec_end_slice
  mov %al, tickrec_spare_word(%rip)
  xor %edx, %edx
  mov $VECTOR_PARTS, %eax
  xrstor 128(%rsp)
  each_argument load
  cmpb $0, tickrec_spare_word(%rip)
  mov SLICE_STACK(%rsp), %rsp
  .cfi_def_cfa %rsp, 8
  je tickrec_interrupted
  ret
  end __wrap___fentry__

// Sets the flag at %r11, for a call that the dynamic loader would bind now: see linked_files.hpp.
// Only a thread may, since a job's timing is not recorded.
  function tickrec_note_lazy_call
  cmp tickrec_counted_bottom(%rip), %rsp
  jb 1f
  cmp tickrec_counted_top(%rip), %rsp
  jae 1f
  cmpl $0, tickrec_lanes + LANE_OUTSIDE_DEPTH(%rip)
  jne 1f
  movb $1, (%r11)
1:
  ret
  end tickrec_note_lazy_call

#define KEPT_BYTES (80 + 16 * 16)

  function tickrec_interrupted
  push %rbp
  .cfi_adjust_cfa_offset 8
  .cfi_rel_offset %rbp, 0
  mov %rsp, %rbp
  .cfi_def_cfa_register %rbp
  sub $KEPT_BYTES, %rsp
  each_argument mov
  movq $0, offset(%rsp)
  .set offset, -16 - KEPT_BYTES
  .irp argument, rdi, rsi, rdx, rcx, r8, r9
  .cfi_offset %\argument, offset
  .set offset, offset + 8
  .endr
  each_vector save, 80
  and $-16, %rsp
  call tickrec_interrupt_thread
  lea -KEPT_BYTES(%rbp), %rsp
  each_argument load
  each_vector load, 80
  leave
  .cfi_def_cfa %rsp, 8
  ret
  end tickrec_interrupted

// The stub of a spin loop calls this in each round, with the loop's start in %rax: see
// src/game/instrument/spin_loops.hpp. It keeps the other registers, and the flags.
  function tickrec_count_spin
  .cfi_signal_frame
  .cfi_def_cfa_offset 16 + 128
  .cfi_register %rip, %rax
  push %rax
  .cfi_adjust_cfa_offset 8
  .cfi_rel_offset %rip, 0
  push %rbp
  .cfi_adjust_cfa_offset 8
  .cfi_rel_offset %rbp, 0
  mov %rsp, %rbp
  .cfi_def_cfa_register %rbp
  lahf
  seto %al
  and $0xc501, %eax  // Processors disagree on the auxiliary carry, which no compiler uses.
  push %rax
  .cfi_offset %rax, -8 - 128
  .set offset, -48 - 128
  .irp kept, rcx, rdx, rsi, rdi, r8, r9, r10, r11
  push %\kept
  .cfi_offset %\kept, offset
  .set offset, offset - 8
  .endr
  sub $16 * 16, %rsp
  each_vector save, 0
  and $-16, %rsp
  call tickrec_note_spin
  lea -9 * 8 - 16 * 16(%rbp), %rsp
  each_vector load, 0
  add $16 * 16, %rsp
  .irp kept, r11, r10, r9, r8, rdi, rsi, rdx, rcx, rax
  pop %\kept
  .endr
  add $127, %al  // It overflows if that flag was set.
  sahf
  pop %rbp
  .cfi_def_cfa %rsp, 24 + 128
  pop %rax
  .cfi_adjust_cfa_offset -8
  ret
  end tickrec_count_spin

// int tickrec_vector_bytes(), for a thread. What depends on the processor stays off its stack.
  function tickrec_vector_bytes
  .cfi_undefined %rip
  mov %rsp, %rax
  movabs $IMPORT_STACK_TOP - SLICE_FRAME_BYTES, %rsp
  mov %rax, 64(%rsp)
  save_vectors
  call tickrec_vector_bytes_in
  mov 64(%rsp), %rsp
  mov %eax, %eax
  xor %edx, %edx
  pxor %xmm0, %xmm0
  pxor %xmm1, %xmm1
  clear_scratch_registers
  ret
  end tickrec_vector_bytes

// Stubs are made after the link, which must keep what they call.
  .section .data.rel.ro.tickrec_spin_counter, "awR", @progbits
  .quad tickrec_count_spin

  .section .note.GNU-stack, "", @progbits
