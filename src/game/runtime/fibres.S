// <ucontext.h>, for fibres whose stacks are in the world. glibc's would put its own address and the
// server's signal mask there. A context uses the same places for its registers as in glibc.
#include "game/runtime/assembly.h"

#define LINK 8
#define STACK 16
#define STACK_BYTES 32
#define REGISTER(number) 40+8*number  // With no space, which would part a macro's arguments.
#define RSP REGISTER(15)
#define RIP REGISTER(16)
#define X87_CONTROL 424
#define MXCSR 448

  .macro each_kept_register action
  \action %r12, REGISTER(4)(%rdi)
  \action %r13, REGISTER(5)(%rdi)
  \action %r14, REGISTER(6)(%rdi)
  \action %r15, REGISTER(7)(%rdi)
  \action %rbp, REGISTER(10)(%rdi)
  \action %rbx, REGISTER(11)(%rdi)
  .endm

  .macro save_context
  each_kept_register mov
  lea 8(%rsp), %rax
  mov %rax, RSP(%rdi)
  mov (%rsp), %rax
  mov %rax, RIP(%rdi)
  fnstcw X87_CONTROL(%rdi)
  stmxcsr MXCSR(%rdi)
  .endm

  function __wrap_getcontext
  save_context
  xor %eax, %eax
  ret
  end __wrap_getcontext

  function __wrap_swapcontext
  save_context
  mov %rsi, %rdi
  jmp __wrap_setcontext
  end __wrap_swapcontext

  function __wrap_setcontext
  .cfi_undefined %rip
  // A job is known by its stack.
  movabs $-LANE_STACKS, %rax
  add %rsp, %rax
  shr $LANE_SPAN_BITS, %rax
  jnz 1f
  lea in_job(%rip), %rdi
  jmp tickrec_fail
1:
  each_kept_register load
  fldcw X87_CONTROL(%rdi)
  ldmxcsr MXCSR(%rdi)
  mov RSP(%rdi), %rsp
  xor %eax, %eax
  jmp *RIP(%rdi)
  end __wrap_setcontext

// makecontext(context, function, count, ...) lays all of the arguments out on the new stack, and
// never fewer than six.
  function __wrap_makecontext
  mov %rsi, REGISTER(4)(%rdi)
  mov LINK(%rdi), %rax
  mov %rax, REGISTER(11)(%rdi)
  lea tickrec_start_fibre(%rip), %rax
  mov %rax, RIP(%rdi)
  movslq %edx, %rdx
  mov STACK(%rdi), %rax
  add STACK_BYTES(%rdi), %rax
  lea 48(, %rdx, 8), %rsi
  sub %rsi, %rax
  and $-16, %rax
  mov %rax, RSP(%rdi)
  mov %rcx, (%rax)
  mov %r8, 8(%rax)
  mov %r9, 16(%rax)
  jmp 2f
1:
  mov -16(%rsp, %rdx, 8), %rcx
  mov %rcx, (%rax, %rdx, 8)
2:
  dec %rdx
  cmp $3, %rdx
  jge 1b
  ret
  end __wrap_makecontext

  function tickrec_start_fibre
  .cfi_undefined %rip
  .irp argument, rdi, rsi, rdx, rcx, r8, r9
  pop %\argument
  .endr
  call *%r12
  mov %rbx, %rdi
  test %rdi, %rdi
  jnz __wrap_setcontext
  lea no_link(%rip), %rdi
  call tickrec_fail
  end tickrec_start_fibre

  .section .rodata.no_link, "a", @progbits
no_link:
  .asciz "a fibre returned, and its context has no uc_link"
in_job:
  .asciz "a job of a parallel loop switched to a fibre"

  .section .note.GNU-stack, "", @progbits
