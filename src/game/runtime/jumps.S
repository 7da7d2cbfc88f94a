// glibc scrambles a jmp_buf with a secret of the process. These fill it plainly, and say so in the
// place of its flag for a saved signal mask, which is otherwise 0 or 1. Only a server's thread has a mask.
#include "game/runtime/assembly.h"

#define PLAIN 2
#define FLAG 64(%rdi)
#define HAS_MASK 68(%rdi)
#define MASK 72(%rdi)

  .macro each_saved_register action
  .set offset, 0
  .irp saved, rbx, rbp, r12, r13, r14, r15
  \action %\saved, offset(%rdi)
  .set offset, offset + 8
  .endr
  .endm

// The address of the running thread's mask, or null.
  .section .bss.tickrec_signal_mask, "aw", @nobits
  .balign 8
  .globl tickrec_signal_mask
  .hidden tickrec_signal_mask
  .type tickrec_signal_mask, @object
tickrec_signal_mask:
  .zero 8
  .size tickrec_signal_mask, 8

  function __wrap_setjmp
  jump_unless_on_game_stack __real_setjmp@PLT, %r10
  jmp __wrap__setjmp
  end __wrap_setjmp

  function __wrap___sigsetjmp
  jump_unless_on_game_stack __real___sigsetjmp@PLT, %r10
  test %esi, %esi
  jz __wrap__setjmp
  mov tickrec_signal_mask(%rip), %rax
  test %rax, %rax
  jz __wrap__setjmp
  mov (%rax), %rax
  mov %rax, MASK
  movl $1, HAS_MASK
  jmp tickrec_fill_jump
  end __wrap___sigsetjmp

  function __wrap__setjmp
  movl $0, HAS_MASK
  jmp tickrec_fill_jump
  end __wrap__setjmp

  function tickrec_fill_jump
  each_saved_register mov
  lea 8(%rsp), %rax
  mov %rax, 48(%rdi)
  mov (%rsp), %rax
  mov %rax, 56(%rdi)
  movl $PLAIN, FLAG
  xor %eax, %eax
  ret
  end tickrec_fill_jump

  .irp name, longjmp, _longjmp, siglongjmp, __longjmp_chk
  function __wrap_\name
  cmpl $PLAIN, FLAG
  je tickrec_jump_back
  jmp __real_\name@PLT
  end __wrap_\name
  .endr

  function tickrec_jump_back
  .cfi_undefined %rip
  cmpl $0, HAS_MASK
  je 1f
  mov tickrec_signal_mask(%rip), %rax
  test %rax, %rax
  jz 1f
  mov MASK, %rdx
  mov %rdx, (%rax)
1:
  mov $1, %eax
  test %esi, %esi
  cmovnz %esi, %eax
  each_saved_register load
  mov 56(%rdi), %rdx
  mov 48(%rdi), %rsp
  jmp *%rdx
  end tickrec_jump_back

  .section .note.GNU-stack, "", @progbits
