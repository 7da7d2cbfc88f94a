#pragma once

#include <array>
#include <span>
#include <vector>

#include "base/limits.hpp"
#include "base/step_record.hpp"
#include "sdk/capture/mapping.hpp"

// The state hash is the sum, modulo 2^64, of the hashes of the world's pages, so that a changed
// page changes one term. A page's hash is its XXH3, seeded by its number.
namespace tickrec::capture {

constexpr size_t kLineBytes = 64;
constexpr size_t kMostPages = limits::kWorldBytes / kPageBytes;

// A set of the four quarters of a page. Bit 0 is the first.
using Quarters = uint8_t;
constexpr size_t kPageQuarters = 4;
constexpr size_t kQuarterBytes = kPageBytes / kPageQuarters;
constexpr Quarters kAllQuarters = 0b1111;

struct WrittenPage {
  uint32_t page;
  Quarters quarters;
};

// What XXH3 makes of each quarter, before it mixes them.
struct alignas(kLineBytes) PageSums {
  std::array<uint64_t, 8 * kPageQuarters> lanes;
};

// `bytes` points at the page itself. It is fastest when called for one page after another.
uint64_t hash_page(const char* bytes, size_t page);

// The same result, from reading only `quarters`. It updates their sums, and trusts the others.
uint64_t hash_quarters(const char* bytes, size_t page, Quarters quarters, PageSums& sums);

// For pages that are not in a row, call it this many ahead of hash_page(). That takes 40% off the
// time for pages that are not in the processor's cache.
constexpr size_t kPagesToPrefetchAhead = 2;
void prefetch_page(const char* bytes);

// Reads every byte. The size is a whole number of pages.
StateHash hash_from_scratch(std::span<const char> world);

// One way to compute hash_page. All give the same result.
struct VectorPath {
  using Kernel = uint64_t(const char* bytes, size_t page);
  using QuarterKernel = uint64_t(const char* bytes, size_t page, Quarters quarters, void* sums);

  const char* name;
  Kernel* hash_page;
  // Prefetches two pages ahead, which can speed a long run up, and slows a lone page down.
  Kernel* hash_page_of_run;
  QuarterKernel* hash_quarters;
};
// Those that this processor can run, the fastest first.
std::vector<VectorPath> vector_paths();

}  // namespace tickrec::capture
