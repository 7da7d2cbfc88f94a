# Four bugs of servers that are left
Kind: wrong answers. State: partly fixed.

**Found by** model testers.

1. **`%zmm16` to `%zmm31` and the masks are lost when a thread is interrupted.** GCC is now told not to use those vector registers in a server, which costs AVX-512 code half of them. Clang has no such option, and masks are needed.
   To keep them would put glibc's leftovers into the world, since its string functions use them and never clear them.
2. **Another file of a module's name is taken for it.** Its path cannot tell, since modules are installed and copied. Nor can its bytes: `strip` and `cmake --install` change them, and a kept `PROGRAM.so` runs beside a later module. Not tried: a build id, as a recorded fact.
3. **The thread that ends steps hangs if it polls through a call and counts its tries.** It cannot be told from a long frame. To let others run after so many calls would make a harmless patch move that switch, and so differ. To let time pass would hide real hangs. Neither was built.
4. **CMake's interprocedural optimisation finds no archiver.** It takes `tickrec-` for a toolchain's prefix. `-DCMAKE_C_COMPILER_AR` and `-DCMAKE_C_COMPILER_RANLIB` get round it.

**Test.** In `tests/e2e/servers`, each expected to fail but for GCC's: `test_and_more_of_them_than_avx2_has_registers_for`, `test_another_file_of_a_modules_name_is_not_taken_for_it`, `test_the_thread_that_ends_steps_may_count_its_polls` and `test_cmake_may_optimise_across_a_static_library`.
