// void tickrec_enter(void* stack_top) runs tickrec_carry_out_call() on that stack, with cleared
// registers and default floating-point modes: a game that reads an uninitialised value then reads
// the same one in every process. tickrec_leave() returns from it at once.

// Where the x86-64 ABI keeps a thread's own address, and its stack protector's canary.
#define THREAD %fs:0
#define CANARY %fs:0x28
// The same in every process, as protected code leaves it on the stack. No string copy can write it.
#define GAME_CANARY 0x7e5cff0a0d39c100

  .text
  .globl tickrec_enter
  .type tickrec_enter, @function
  .globl tickrec_leave
  .hidden tickrec_leave
tickrec_enter:
  .cfi_startproc
  .cfi_undefined %rip  // Backtraces end here.
  .irp saved, rbp, rbx, r12, r13, r14, r15
  push %\saved
  .endr
  sub $8, %rsp
  stmxcsr (%rsp)
  fnstcw 4(%rsp)
  mov %rsp, host_stack(%rip)

  mov %rdi, %rbx
  call __real___errno_location@PLT
  mov %rax, libc_errno(%rip)
  movl $0, (%rax)
  movl $0, game_errno(%rip)
  movl $0, agreed_errno(%rip)
  mov THREAD, %rax
  mov %rax, game_thread(%rip)

  mov CANARY, %rax
  mov %rax, host_canary(%rip)
  movabs $GAME_CANARY, %rax
  mov %rax, CANARY

  mov %rbx, %rsp
  ldmxcsr default_mxcsr(%rip)
  fldcw default_x87_control(%rip)
  .irp cleared, rax, rbx, rcx, rdx, rsi, rdi, rbp, r8, r9, r10, r11, r12, r13, r14, r15
  xor %\cleared, %\cleared
  .endr
  .irp number, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
  pxor %xmm\number, %xmm\number
  .endr
  call tickrec_carry_out_call

tickrec_leave:
  mov host_stack(%rip), %rsp
  mov host_canary(%rip), %rax
  mov %rax, CANARY
  movq $0, game_thread(%rip)
  ldmxcsr (%rsp)
  fldcw 4(%rsp)
  add $8, %rsp
  .irp saved, r15, r14, r13, r12, rbx, rbp
  pop %\saved
  .endr
  ret
  .cfi_endproc
  .size tickrec_enter, . - tickrec_enter

// int* tickrec_sync_errno() copies whichever of the game's errno and libc's has changed to the other.
// It returns the game's, or null on a thread that is not inside tickrec_enter(). It changes no
// register but %rax and %r10, and leaves no address of the process in either.
  .globl tickrec_sync_errno
  .hidden tickrec_sync_errno
  .type tickrec_sync_errno, @function
tickrec_sync_errno:
  .cfi_startproc
  xor %eax, %eax
  mov THREAD, %r10
  cmp game_thread(%rip), %r10
  jne 1f
  mov libc_errno(%rip), %r10
  mov (%r10), %eax
  cmp agreed_errno(%rip), %eax
  cmove game_errno(%rip), %eax
  mov %eax, (%r10)
  mov %eax, game_errno(%rip)
  mov %eax, agreed_errno(%rip)
  lea game_errno(%rip), %rax
1:
  xor %r10d, %r10d
  ret
  .cfi_endproc
  .size tickrec_sync_errno, . - tickrec_sync_errno

  .section .rodata
  .balign 4
default_mxcsr:
  .long 0x1f80
default_x87_control:
  .word 0x037f

  .bss
  .balign 8
  .irp name, host_stack, host_canary, game_thread, libc_errno
\name:
  .zero 8
  .endr
game_errno:
  .zero 4
agreed_errno:  // What both held after the last sync.
  .zero 4

// The linker gives the globals their fixed address only if there is at least one.
  .section .gnu.linkonce.d.tickrec, "awR", @progbits
  .quad 0

  .section .note.GNU-stack, "", @progbits
