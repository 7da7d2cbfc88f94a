// What a stub calls (instructions.hpp). It changes no register and no flag. What differs between a
// room and its re-run, or between processors, as some flags do, stays on the imports' stack.
#include "game/runtime/assembly.h"

  function tickrec_record_instruction
  .cfi_undefined %rip  // A stub has no table to unwind by.
  push %rax
  push %r10
  lahf
  seto %al
  jump_unless_on_game_stack .Lstay, %r10
  switch_stacks 0
  jmp .Lsave
.Lstay:
  mov %rsp, %r10
  and $-16, %rsp
.Lsave:
  .irp kept, r10, rax, rcx, rdx, rsi, rdi, r8, r9, r11, r11
  push %\kept
  .endr
  sub $16 * 16, %rsp
  .irp number, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
  movaps %xmm\number, 16 * \number(%rsp)
  .endr
  mov 24(%r10), %rdi
  lea 32(%r10), %rsi
  mov %rbp, %rdx
  call tickrec_take_result
  .irp number, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
  movaps 16 * \number(%rsp), %xmm\number
  .endr
  add $16 * 16, %rsp
  .irp kept, r11, r11, r9, r8, rdi, rsi, rdx, rcx, rax, r10
  pop %\kept
  .endr
  mov %r10, %rsp
  add $127, %al  // It overflows if that flag was set.
  sahf
  pop %r10
  pop %rax
  // Either may have had what the processor really gave.
  movq $0, -8(%rsp)
  movq $0, -16(%rsp)
  ret
  end tickrec_record_instruction

  .section .note.GNU-stack, "", @progbits
