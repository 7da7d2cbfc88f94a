// Code of the kinds that real libraries have, and that leave marks little room. Each function takes
// a place to write in %rdi, and a random number in %rsi.
  .macro function name
  .balign 16
  .globl \name
  .hidden \name
  .type \name, @function
\name:
  .endm

  .macro end name
  .size \name, . - \name
  .endm

  .text
  function advance
  add $300, %rdi
  inc %esi
  ret
  end advance

  function dense_calls
  .rept 100
  call advance
  mov %esi, (%rdi)
  .endr
  lea advance(%rip), %rcx
  push %rcx
  mov %rsp, %rdx
  sub $8, %rdx
  .rept 100
  call *8(%rdx)
  mov %esi, (%rdi)
  .endr
  pop %rcx
  ret
  end dense_calls

// As where C++ cleans up after exceptions.
  function dense_jumps
  .rept 100
  call advance
  jmp 1f
  call advance
1:
  .endr
  mov %rsi, (%rdi)
  ret
  end dense_jumps

  function dense_cases
  mov %esi, %eax
  and $127, %eax
  lea .Lcases(%rip), %rdx
  movslq (%rdx, %rax, 4), %rax
  add %rdx, %rax
  jmp *%rax
  .pushsection .rodata
.Lcases:
  .popsection
  .set .Lat, 0
  .rept 128
1:
  mov %sil, .Lat(%rdi)
  .pushsection .rodata
  .long 1b - .Lcases
  .popsection
  .set .Lat, .Lat + 1
  .endr
  ret
  end dense_cases

  .macro jump_into_stores
  mov %esi, %eax
  and $7, %eax
  lea 1f(%rip), %rdx
  lea (%rdx, %rax, 4), %rdx
  jmp *%rdx
1:
  .irp at, 8, 16, 24, 32, 40, 48, 56, 64
  mov %rsi, \at(%rdi)
  .endr
  .endm

  function worked_out_jump
  jump_into_stores
  mov %rsi, %r11
  ret
  end worked_out_jump

  function worked_out_with_call
  jump_into_stores
  call advance
  mov %rsi, (%rdi)
  ret
  end worked_out_with_call

// One table is within its size and one after it. Some of each reads as instructions.
  function tables_in_code
  and $7, %esi
  lea .Linner(%rip), %rax
  movzbl (%rax, %rsi), %eax
  lea .Louter(%rip), %rdx
  add (%rdx, %rsi, 8), %rax
  xor .Lread(%rip), %rax
  mov %rax, (%rdi)
  ret
.Linner:
  .byte 1, 1, 2, 2, 6, 7, 0xc3, 0x0e
  end tables_in_code
.Louter:
  .quad 1, 2, 3, 0x8000, 0x0606060606060606, 6, 7, 0xe9
.Lread:
  .quad 0x9090909090909090

  function undecodable_branch
  mov %rsi, 1000(%rdi)
  test %rdi, %rdi
  jz 1f
  ret
1:
  xor %eax, %eax
  .byte 0x0f, 0x0a, 0x55
  ret
  end undecodable_branch

  .balign 16
  .globl untyped_function
  .hidden untyped_function
untyped_function:
  mov %rsi, 2000(%rdi)
  ret

  function last
  ret
  end last
  .balign 16

  .section .note.GNU-stack, "", @progbits
