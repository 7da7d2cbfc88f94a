#include "sdk/capture/page_hash.hpp"

#include <bit>
#include <utility>

#include "base/error.hpp"
#include "sdk/capture/bytes_processed.hpp"

extern "C" tickrec::capture::VectorPath::Kernel tickrec_hash_page_avx512f,
    tickrec_hash_page_of_run_avx512f, tickrec_hash_page_avx2, tickrec_hash_page_of_run_avx2,
    tickrec_hash_page_sse2, tickrec_hash_page_of_run_sse2;
extern "C" tickrec::capture::VectorPath::QuarterKernel tickrec_hash_quarters_avx512f,
    tickrec_hash_quarters_avx2, tickrec_hash_quarters_sse2;

namespace tickrec::capture {
namespace {

constexpr size_t kPagesThatMakeARun = 8;

}  // namespace

std::vector<VectorPath> vector_paths() {
  std::vector<VectorPath> paths;
  if (__builtin_cpu_supports("avx512f")) {
    paths.push_back({"avx512", tickrec_hash_page_avx512f, tickrec_hash_page_of_run_avx512f,
                     tickrec_hash_quarters_avx512f});
  }
  if (__builtin_cpu_supports("avx2")) {
    paths.push_back({"avx2", tickrec_hash_page_avx2, tickrec_hash_page_of_run_avx2,
                     tickrec_hash_quarters_avx2});
  }
  paths.push_back(
      {"sse2", tickrec_hash_page_sse2, tickrec_hash_page_of_run_sse2, tickrec_hash_quarters_sse2});
  return paths;
}

uint64_t hash_page(const char* bytes, size_t page) {
  static const VectorPath fastest = vector_paths().front();
  thread_local const char* next = nullptr;
  thread_local size_t in_a_row = 0;
  bytes_processed += kPageBytes;
  in_a_row = std::exchange(next, bytes + kPageBytes) == bytes ? in_a_row + 1 : 0;
  return (in_a_row < kPagesThatMakeARun ? fastest.hash_page : fastest.hash_page_of_run)(bytes,
                                                                                        page);
}

uint64_t hash_quarters(const char* bytes, size_t page, Quarters quarters, PageSums& sums) {
  static const VectorPath fastest = vector_paths().front();
  bytes_processed += std::popcount(quarters) * kQuarterBytes + sizeof sums;
  return fastest.hash_quarters(bytes, page, quarters, &sums);
}

void prefetch_page(const char* bytes) {
  constexpr int kToSecondLevel = 2;
  for (size_t at = 0; at < kPageBytes; at += kLineBytes)
    __builtin_prefetch(bytes + at, 0, kToSecondLevel);
}

StateHash hash_from_scratch(std::span<const char> world) {
  TICKREC_ASSERT(world.size() % kPageBytes == 0);
  uint64_t sum = 0;
  for (size_t page = 0; page < world.size() / kPageBytes; ++page) {
    sum += hash_page(&world[page * kPageBytes], page);
  }
  return StateHash{sum};
}

}  // namespace tickrec::capture
