// Compiled as page_hash_kernel.cpp is, and with no C++ header for the same reason.
#include <stddef.h>
#include <stdint.h>
#include <xxhash.h>

extern "C" void TICKREC_KERNEL(const char* bytes, size_t size, uint64_t* low, uint64_t* high) {
  const XXH128_hash_t hash = XXH3_128bits(bytes, size);
  *low = hash.low64;
  *high = hash.high64;
}
