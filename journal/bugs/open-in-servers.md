# Four bugs of servers that are left
Kind: wrong answers. State: partly fixed.

**Found by** model testers.

1. **`%zmm16` to `%zmm31` and the masks are lost when a thread is interrupted.** GCC is now told not to use those vector registers in a server, which costs AVX-512 code half of them. Clang has no such option, and masks are needed.
   To keep them would put glibc's leftovers into the world, since its string functions use them and never clear them.
   Only a spin loop is hit, since no call keeps those registers. Its stub could clear those that are dead there, and have the hook keep the rest. That changes the stub, the hook's frame and the comparison of stacks.
   It was not built: no processor with AVX-512 was at hand to run it, and a wrong guess at what is dead would spoil servers that work today.
   `tickrec-cc --server` now ends each compiler's options with `-mno-avx512f`. So `-march=native` gives AVX2, and a file of AVX-512 intrinsics does not compile. That leaves a spin loop in a function that asks for AVX-512 by an attribute.
2. **Another file of a module's name was taken for it.** [That is fixed](module-known-by-its-name.md).
3. **The thread that ends steps hangs if it polls through a call and counts its tries.** [Two fixes were undone](counted-poll-hangs.md).
4. **CMake's interprocedural optimisation found no archiver.** It takes `tickrec-` for a toolchain's prefix. That is fixed: `tickrec-gcc-ar` and its three kin are installed beside `tickrec-cc`, and run the real tools.

**Test.** In `tests/e2e/servers`: `test_and_more_of_them_than_avx2_has_registers_for` passes with both compilers, and is skipped on a processor with no AVX-512. The last has `test_cmake_may_optimise_across_a_static_library`.
