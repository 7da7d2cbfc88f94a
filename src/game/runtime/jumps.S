// glibc scrambles a jmp_buf with a secret of the process. These fill it plainly, and say so in the
// place of its flag for a saved signal mask, which is otherwise 0 or 1. A step has no use for a mask.
#include "game/runtime/assembly.h"

#define PLAIN 2
#define FLAG 64(%rdi)

  .macro each_saved_register action
  .set offset, 0
  .irp saved, rbx, rbp, r12, r13, r14, r15
  \action %\saved, offset(%rdi)
  .set offset, offset + 8
  .endr
  .endm

  .irp name, setjmp, __sigsetjmp
  function __wrap_\name
  jump_unless_on_game_stack __real_\name@PLT, %r10
  jmp __wrap__setjmp
  end __wrap_\name
  .endr

  function __wrap__setjmp
  each_saved_register mov
  lea 8(%rsp), %rax
  mov %rax, 48(%rdi)
  mov (%rsp), %rax
  mov %rax, 56(%rdi)
  movl $PLAIN, FLAG
  xor %eax, %eax
  ret
  end __wrap__setjmp

  .irp name, longjmp, _longjmp, siglongjmp, __longjmp_chk
  function __wrap_\name
  cmpl $PLAIN, FLAG
  je tickrec_jump_back
  jmp __real_\name@PLT
  end __wrap_\name
  .endr

  function tickrec_jump_back
  .cfi_undefined %rip
  mov $1, %eax
  test %esi, %esi
  cmovnz %esi, %eax
  each_saved_register load
  mov 56(%rdi), %rdx
  mov 48(%rdi), %rsp
  jmp *%rdx
  end tickrec_jump_back

  .section .note.GNU-stack, "", @progbits
