#include "world/page_hash.hpp"

#include "base/error.hpp"

extern "C" {
uint64_t tickrec_hash_page_avx512f(const char* bytes, size_t page);
uint64_t tickrec_hash_page_avx2(const char* bytes, size_t page);
uint64_t tickrec_hash_page_sse2(const char* bytes, size_t page);
}

namespace tickrec::world {

std::vector<VectorPath> vector_paths() {
  std::vector<VectorPath> paths;
  if (__builtin_cpu_supports("avx512f")) paths.push_back({"avx512", tickrec_hash_page_avx512f});
  if (__builtin_cpu_supports("avx2")) paths.push_back({"avx2", tickrec_hash_page_avx2});
  paths.push_back({"sse2", tickrec_hash_page_sse2});
  return paths;
}

uint64_t hash_page(const char* bytes, size_t page) {
  static const auto fastest = vector_paths().front().hash_page;
  return fastest(bytes, page);
}

StateHash hash_from_scratch(std::span<const char> world) {
  TICKREC_ASSERT(world.size() % kPageBytes == 0);
  uint64_t sum = 0;
  for (size_t page = 0; page < world.size() / kPageBytes; ++page) {
    sum += hash_page(&world[page * kPageBytes], page);
  }
  return StateHash{sum};
}

}  // namespace tickrec::world
