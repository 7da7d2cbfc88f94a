#include "sdk/capture/long_hash.hpp"

using LongHashKernel = void(const char* bytes, size_t size, uint64_t* low, uint64_t* high);
extern "C" LongHashKernel tickrec_long_hash_avx2, tickrec_long_hash_sse2;

namespace tickrec::capture {

LongHash long_hash(BytesView bytes) {
  LongHashKernel* const kernel =
      __builtin_cpu_supports("avx2") ? tickrec_long_hash_avx2 : tickrec_long_hash_sse2;
  LongHash hash;
  kernel(bytes.data(), bytes.size(), &hash.low, &hash.high);
  return hash;
}

}  // namespace tickrec::capture
