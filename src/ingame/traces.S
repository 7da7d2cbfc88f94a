// Code from outside the world leaves its process's addresses below the stack pointer. The next
// unnamed temporary, which no compiler option zeroes, would carry them into the world in the bytes
// that it leaves unset. So the linker sends each of WIPED_CALLS through here.

// A variadic function's arguments cannot be counted, so this many bytes of them are passed on.
#define ARGUMENT_BYTES 1024
// fprintf to an unbuffered stream goes deepest, at about 11 KiB.
#define WIPED_BYTES 16384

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

// Calls %r11 with its own caller's arguments.
  function tickrec_call_and_wipe
  sub $ARGUMENT_BYTES + 8, %rsp
  .cfi_adjust_cfa_offset ARGUMENT_BYTES + 8
  xor %r10d, %r10d
1:
  movups ARGUMENT_BYTES + 16(%rsp, %r10), %xmm8
  movaps %xmm8, (%rsp, %r10)
  add $16, %r10
  cmp $ARGUMENT_BYTES, %r10
  jne 1b
  call *%r11
  add $ARGUMENT_BYTES + 8, %rsp
  .cfi_adjust_cfa_offset -ARGUMENT_BYTES - 8
  jmp tickrec_wipe_traces
  end tickrec_call_and_wipe

// Clears the unused stack, and the registers that a caller neither keeps nor finds a result in.
  function tickrec_wipe_traces
  mov %rax, %r11
  lea -WIPED_BYTES(%rsp), %rdi
  mov $WIPED_BYTES, %ecx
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
  end tickrec_wipe_traces

  .section .note.GNU-stack, "", @progbits
