// void tickrec_enter(void* stack_top) runs tickrec_carry_out_call() on that stack, with cleared
// registers and default floating-point modes: a game that reads an uninitialised value then reads
// the same one in every process. tickrec_leave() returns from it at once.
#include "game/runtime/assembly.h"

// Where the x86-64 ABI keeps a thread's stack protector's canary.
#define CANARY %fs:0x28
// The same in every process, as protected code leaves it on the stack. No string copy can write it.
#define GAME_CANARY 0x7e5cff0a0d39c100
#define WIPED_BYTES 16384

// Naming a symbol of each brings these files into every link, which then drops what is unused. Else
// libstdc++ would ask for them too late, and a game that links libm first would get glibc's maths.
  .globl __wrap_fma, __wrap_strftime, tickrec_complex_inverses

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
  mov %rax, tickrec_libc_errno(%rip)
  movl $0, tickrec_errno(%rip)
  lea tickrec_c_locale(%rip), %rdi  // The server may have chosen another.
  call __real_uselocale@PLT
  mov %rax, host_locale(%rip)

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
  mov host_locale(%rip), %rdi
  call __real_uselocale@PLT
  ldmxcsr (%rsp)
  fldcw 4(%rsp)
  add $8, %rsp
  .irp saved, r15, r14, r13, r12, rbx, rbp
  pop %\saved
  .endr
  ret
  .cfi_endproc
  .size tickrec_enter, . - tickrec_enter

// Clears what the functions that have returned left on the stack and in registers. A fibre's stack
// is not wiped, as its size is not known.
  function tickrec_wipe_traces
  xor %eax, %eax
  movabs $WORLD_ADDRESS, %rdi
  cmp %rdi, %rsp
  jae 1f
  lea -WIPED_BYTES(%rsp), %rdi
  mov $WIPED_BYTES, %ecx
  rep stosb
1:
  xor %edx, %edx
  pxor %xmm0, %xmm0
  pxor %xmm1, %xmm1
  clear_scratch_registers
  ret
  end tickrec_wipe_traces

  .section .rodata
  .balign 4
default_mxcsr:
  .long 0x1f80
default_x87_control:
  .word 0x037f

  .bss
  .balign 8
  .irp name, host_stack, host_canary, host_locale
\name:
  .zero 8
  .endr

// The linker gives the globals their fixed address only if there is at least one.
  .section .gnu.linkonce.d.tickrec, "awR", @progbits
  .quad 0

  .section .note.GNU-stack, "", @progbits
