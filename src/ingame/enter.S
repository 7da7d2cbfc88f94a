// void tickrec_enter(void* stack_top) runs tickrec_carry_out_call() on that stack, with cleared
// registers and default floating-point modes: a game that reads an uninitialised value then reads
// the same one in every process. tickrec_leave() returns from it at once.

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

  mov %rdi, %rsp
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
  ldmxcsr (%rsp)
  fldcw 4(%rsp)
  add $8, %rsp
  .irp saved, r15, r14, r13, r12, rbx, rbp
  pop %\saved
  .endr
  ret
  .cfi_endproc
  .size tickrec_enter, . - tickrec_enter

  .section .rodata
  .balign 4
default_mxcsr:
  .long 0x1f80
default_x87_control:
  .word 0x037f

  .bss
  .balign 8
host_stack:
  .zero 8

// The linker gives the globals their fixed address only if there is at least one.
  .section .gnu.linkonce.d.tickrec, "awR", @progbits
  .quad 0

  .section .note.GNU-stack, "", @progbits
