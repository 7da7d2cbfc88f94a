// Code from outside the world leaves its process's addresses below the stack pointer. The next
// unnamed temporary, which no compiler option zeroes, would carry them into the world in the bytes
// that it leaves unset. So the linker sends each of WIPED_CALLS through here.

// A variadic function's arguments cannot be counted, so this many bytes of them are passed on.
#define ARGUMENT_BYTES 1024
// fprintf to an unbuffered stream goes deepest, at about 11 KiB.
#define WIPED_BYTES 16384
#define SHALLOW_BYTES 512

  .macro function name
  .section .text.\name, "ax", @progbits
  .globl \name
  .hidden \name
  .type \name, @function
\name:
  .cfi_startproc
  .endm

  .macro end name
  .cfi_endproc
  .size \name, . - \name
  .endm

  .irp name, WIPED_CALLS
  function __wrap_\name
  mov __real_\name@GOTPCREL(%rip), %r11
  jmp tickrec_call_and_wipe
  end __wrap_\name
  .endr

  .macro sync_errno
  movq %rax, %xmm8
  call tickrec_sync_errno
  movq %xmm8, %rax
  .endm

// Calls %r11 with its own caller's arguments.
  function tickrec_call_and_wipe
  sub $ARGUMENT_BYTES + 8, %rsp
  .cfi_adjust_cfa_offset ARGUMENT_BYTES + 8
  sync_errno
  xor %r10d, %r10d
1:
  movups ARGUMENT_BYTES + 16(%rsp, %r10), %xmm8
  movaps %xmm8, (%rsp, %r10)
  add $16, %r10
  cmp $ARGUMENT_BYTES, %r10
  jne 1b
  call *%r11
  sync_errno
  add $ARGUMENT_BYTES + 8, %rsp
  .cfi_adjust_cfa_offset -ARGUMENT_BYTES - 8
  jmp tickrec_wipe_traces
  end tickrec_call_and_wipe

// Streams and regular expressions call these often. In the C locale, they use little stack.
  .irp name, __uselocale, __strxfrm_l
  function __wrap_\name
  push $0
  .cfi_adjust_cfa_offset 8
  call __real_\name@PLT
  pop %rcx
  .cfi_adjust_cfa_offset -8
  mov $SHALLOW_BYTES, %ecx
  jmp tickrec_wipe_bytes
  end __wrap_\name
  .endr

  function tickrec_wipe_traces
  mov $WIPED_BYTES, %ecx
  jmp tickrec_wipe_bytes
  end tickrec_wipe_traces

// Clears %rcx bytes of unused stack, and the registers that a caller neither keeps nor finds a
// result in.
  function tickrec_wipe_bytes
  mov %rax, %r11
  mov %rsp, %rdi
  sub %rcx, %rdi
  xor %eax, %eax
  rep stosb
  mov %r11, %rax
  .irp cleared, rdx, rsi, rdi, r8, r9, r10, r11
  xor %\cleared, %\cleared
  .endr
  .irp number, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
  pxor %xmm\number, %xmm\number
  .endr
  ret
  end tickrec_wipe_bytes

// glibc scrambles a jmp_buf with a secret of the process. These fill it plainly, and say so in the
// place of its flag for a saved signal mask, which is otherwise 0 or 1.
#define PLAIN 2
#define FLAG 64(%rdi)

  .macro each_saved_register action
  .set offset, 0
  .irp saved, rbx, rbp, r12, r13, r14, r15
  \action %\saved, offset(%rdi)
  .set offset, offset + 8
  .endr
  .endm

  .macro load register, from
  mov \from, \register
  .endm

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
