// Linked first, it moves the rest of a game, as most patches do.
asm(R"(
  .section .text.unlikely.ballast, "axR", @progbits
  .fill 4096, 1, 0x90
  .section .data.ballast, "awR", @progbits
  .fill 256
  .text
)");
