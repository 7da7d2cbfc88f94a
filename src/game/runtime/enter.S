// void tickrec_enter(void* stack_top) runs tickrec_carry_out_call() on that stack, with cleared
// registers and default floating-point modes: a game that reads an uninitialised value then reads
// the same one in every process. tickrec_enter_lane(stack_top, lane) runs tickrec_run_job() so.
// tickrec_leave(Lane*) returns from either at once.
#include "game/runtime/assembly.h"

// Where the x86-64 ABI keeps a thread's stack protector's canary.
#define CANARY %fs:0x28
// The same in every process, as protected code leaves it on the stack. No string copy can write it.
#define GAME_CANARY 0x7e5cff0a0d39c100
#define WIPED_BYTES 16384

// Naming a symbol of each brings these files into every link, which then drops what is unused. Else
// libstdc++ would ask for them too late, and a game that links libm first would get glibc's maths.
  .globl __wrap_fma, __wrap_strftime, tickrec_complex_inverses, __wrap_pthread_create
  .globl tickrec_long_logarithm
  .globl __wrap_open, __wrap_opendir, __wrap_time, __wrap_getrandom, __wrap_mmap
  .globl __wrap_mkdir, __wrap_fcntl, __wrap_getenv, __wrap_mkstemp, __wrap_glob, __wrap_fwrite

// On the host's stack, after its floating-point modes.
#define HOST_CANARY 8(%rsp)
#define HOST_LOCALE 16(%rsp)

  .macro clear_registers
  .irp cleared, rax, rbx, rcx, rdx, rsi, rdi, rbp, r8, r9, r10, r11, r12, r13, r14, r15
  xor %\cleared, %\cleared
  .endr
  .irp number, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
  pxor %xmm\number, %xmm\number
  .endr
  .endm

  .text
  .globl tickrec_enter
  .type tickrec_enter, @function
  .type tickrec_enter_lane, @function
  .irp name, tickrec_enter_lane, tickrec_leave
  .globl \name
  .hidden \name
  .endr
tickrec_enter:
  .cfi_startproc
  .cfi_undefined %rip  // Backtraces end here.
  xor %esi, %esi
tickrec_enter_lane:
  .irp saved, rbp, rbx, r12, r13, r14, r15
  push %\saved
  .endr
  sub $24, %rsp
  stmxcsr (%rsp)
  fnstcw 4(%rsp)
  mov %esi, %r12d
  shl $LANE_BITS, %r12
  lea tickrec_lanes(%rip), %rbp
  add %r12, %rbp
  mov %rsp, LANE_HOST_STACK(%rbp)

  mov %rdi, %rbx
  call __real___errno_location@PLT
  mov %rax, LANE_LIBC_ERROR(%rbp)
  movl $0, LANE_ERROR(%rbp)
  lea tickrec_c_locale(%rip), %rdi  // The server may have chosen another.
  call __real_uselocale@PLT
  mov %rax, HOST_LOCALE

  mov CANARY, %rax
  mov %rax, HOST_CANARY
  movabs $GAME_CANARY, %rax
  mov %rax, CANARY

  mov %rbx, %rsp
  ldmxcsr default_mxcsr(%rip)
  fldcw default_x87_control(%rip)
  test %r12, %r12
  jz 1f
  clear_registers
  call tickrec_run_job
1:
  clear_registers
  call tickrec_carry_out_call
  lea tickrec_lanes(%rip), %rdi

tickrec_leave:
  mov LANE_HOST_STACK(%rdi), %rsp
  mov HOST_CANARY, %rax
  mov %rax, CANARY
  mov HOST_LOCALE, %rdi
  call __real_uselocale@PLT
  ldmxcsr (%rsp)
  fldcw 4(%rsp)
  add $24, %rsp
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
  clear_vector_uppers
  clear_scratch_registers
  ret
  end tickrec_wipe_traces

  .section .rodata
  .balign 4
default_mxcsr:
  .long 0x1f80
default_x87_control:
  .word 0x037f

  .data
  .balign 8
  .globl tickrec_servers_canary
  .hidden tickrec_servers_canary
  .type tickrec_servers_canary, @object
tickrec_servers_canary:  // A server's runtime replaces it with its session's.
  .quad GAME_CANARY
  .size tickrec_servers_canary, 8

// The linker gives the globals their fixed address only if there is at least one.
  .section .gnu.linkonce.d.tickrec, "awR", @progbits
  .quad 0

  .section .note.GNU-stack, "", @progbits

// void tickrec_enter_outside_job(input, input_bytes, result, result_bytes, function, stack_top)
// calls the function with those four on that stack, and with nothing of the process's in registers.
  function tickrec_enter_outside_job
  .cfi_undefined %rip
  .irp saved, rbp, rbx, r12, r13, r14, r15
  push %\saved
  .endr
  pushq CANARY
  mov tickrec_servers_canary(%rip), %rax
  mov %rax, CANARY
  mov %rsp, -8(%r9)
  lea -16(%r9), %rsp
  .irp argument, r8, rcx, rdx, rsi, rdi
  push %\argument
  .endr
  clear_registers
  .irp argument, rdi, rsi, rdx, rcx, r8
  pop %\argument
  .endr
  call *%r8
  mov 8(%rsp), %rsp
  pop %rax
  mov %rax, CANARY
  .irp saved, r15, r14, r13, r12, rbx, rbp
  pop %\saved
  .endr
  ret
  end tickrec_enter_outside_job
