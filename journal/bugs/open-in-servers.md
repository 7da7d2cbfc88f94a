# Four bugs of servers that are left
Kind: wrong answers. State: partly fixed.

**Found by** model testers.

1. **`%zmm16` to `%zmm31` and the masks are lost when a thread is interrupted.** GCC is now told not to use those vector registers in a server, which costs AVX-512 code half of them. Clang has no such option, and masks are needed.
   To keep them would put glibc's leftovers into the world, since its string functions use them and never clear them.
2. **Another file of a module's name was taken for it.** [That is fixed](module-known-by-its-name.md).
3. **The thread that ends steps hangs if it polls through a call and counts its tries.** It cannot be told from a long frame. To let others run after so many calls would make a harmless patch move that switch, and so differ. To let time pass would hide real hangs. Neither was built.
4. **CMake's interprocedural optimisation found no archiver.** It takes `tickrec-` for a toolchain's prefix. That is fixed: `tickrec-gcc-ar` and its three kin are installed beside `tickrec-cc`, and run the real tools.

**Test.** In `tests/e2e/servers`: `test_and_more_of_them_than_avx2_has_registers_for` is expected to fail with Clang, and so is `test_the_thread_that_ends_steps_may_count_its_polls`. The last has `test_cmake_may_optimise_across_a_static_library`.
