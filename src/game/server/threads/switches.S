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
  clear_scratch_registers
  ret
  end tickrec_switch_stack

// A new thread returns into this.
  function tickrec_start_thread
  .cfi_undefined %rip  // Backtraces end here.
  call tickrec_run_thread
  ud2
  end tickrec_start_thread

  .macro each_argument action
  .set offset, 0
  .irp argument, rdi, rsi, rdx, rcx, r8, r9, rax, r10
  \action %\argument, offset(%rsp)
  .set offset, offset + 8
  .endr
  .endm

#define SLICE_FRAME_BYTES (128 + VECTOR_BYTES)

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

// Each function of a server calls this first. It keeps every register that may hold an argument.
// Unless the thread is interrupted, it leaves no trace of where a slice ended.
  .globl tickrec_count_call
  .hidden tickrec_count_call
  function __wrap___fentry__
tickrec_count_call:
  mov %rsp, %r11
  sub tickrec_counted_stack(%rip), %r11
  cmp tickrec_counted_stack_bytes(%rip), %r11
  mov $0, %r11d
  jae 1f
  cmp %r11d, tickrec_lanes + LANE_OUTSIDE_DEPTH(%rip)
  jne 1f
  decq tickrec_calls_left(%rip)
  js 2f
1:
  ret
2:
  mov %rsp, %r11
  .cfi_def_cfa_register %r11
  movabs $IMPORT_STACK_TOP - SLICE_FRAME_BYTES, %rsp
  mov %r11, 64(%rsp)
  .cfi_escape 0x0f, 6, 0x77, 0xc0, 0, 0x06, 0x23, 8  // The caller's frame is at [%rsp + 64] + 8.
  each_argument mov
  save_vectors
  call tickrec_end_slice
  mov %al, 72(%rsp)
  xor %edx, %edx
  mov $VECTOR_PARTS, %eax
  xrstor 128(%rsp)
  each_argument load
  xor %r11d, %r11d
  cmpb $0, 72(%rsp)
  mov 64(%rsp), %rsp
  .cfi_def_cfa %rsp, 8
  je tickrec_interrupted
  ret
  end __wrap___fentry__

  function tickrec_interrupted
  push %rbp
  .cfi_adjust_cfa_offset 8
  .cfi_rel_offset %rbp, 0
  mov %rsp, %rbp
  .cfi_def_cfa_register %rbp
  sub $64 + 8 * 16, %rsp
  each_argument mov
  .set offset, -16 - 64 - 8 * 16
  .irp argument, rdi, rsi, rdx, rcx, r8, r9
  .cfi_offset %\argument, offset
  .set offset, offset + 8
  .endr
  .irp number, 0, 1, 2, 3, 4, 5, 6, 7
  movups %xmm\number, 64 + 16 * \number(%rsp)
  .endr
  and $-16, %rsp
  call tickrec_interrupt_thread
  lea -64 - 8 * 16(%rbp), %rsp
  each_argument load
  .irp number, 0, 1, 2, 3, 4, 5, 6, 7
  movups 64 + 16 * \number(%rsp), %xmm\number
  .endr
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
  .irp number, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
  movups %xmm\number, 16 * \number(%rsp)
  .endr
  and $-16, %rsp
  call tickrec_note_spin
  lea -9 * 8 - 16 * 16(%rbp), %rsp
  .irp number, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
  movups 16 * \number(%rsp), %xmm\number
  .endr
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

// bool tickrec_has_wide_vectors(), for a thread. What depends on the processor stays off its stack.
  function tickrec_has_wide_vectors
  .cfi_undefined %rip
  mov %rsp, %rax
  movabs $IMPORT_STACK_TOP - SLICE_FRAME_BYTES, %rsp
  mov %rax, 64(%rsp)
  save_vectors
  call tickrec_are_vectors_wide
  mov 64(%rsp), %rsp
  movzbl %al, %eax
  xor %edx, %edx
  pxor %xmm0, %xmm0
  pxor %xmm1, %xmm1
  clear_scratch_registers
  ret
  end tickrec_has_wide_vectors

// Stubs are made after the link, which must keep what they call.
  .section .data.rel.ro.tickrec_spin_counter, "awR", @progbits
  .quad tickrec_count_spin

  .section .note.GNU-stack, "", @progbits
