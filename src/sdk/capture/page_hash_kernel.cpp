// Compiled once for each instruction set, under the name TICKREC_KERNEL. It includes no C++
// header, since the linker might choose that header's AVX-512 code for the whole program.
#include <stddef.h>
#include <stdint.h>
#include <xxhash.h>

extern "C" uint64_t TICKREC_KERNEL(const char* bytes, size_t page) {
  return XXH3_64bits_withSeed(bytes, 4096, page);
}
