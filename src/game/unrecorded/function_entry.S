// A server's functions call this as they start, so that a recorded one can be pre-empted.
  .text
  .globl __fentry__
  .hidden __fentry__
  .type __fentry__, @function
__fentry__:
  ret
  .size __fentry__, . - __fentry__

  .section .note.GNU-stack, "", @progbits
