#pragma once

#include <span>
#include <vector>

#include "base/step_record.hpp"
#include "sdk/capture/mapping.hpp"

// The state hash is the sum, modulo 2^64, of the hashes of the world's pages, so that a changed
// page changes one term. A page's hash is its XXH3, seeded by its number.
namespace tickrec::capture {

// `bytes` points at the page itself. It is fastest when called for one page after another.
uint64_t hash_page(const char* bytes, size_t page);

// For pages that are not in a row, call it this many ahead of hash_page(). That takes 40% off the
// time for pages that are not in the processor's cache.
constexpr size_t kPagesToPrefetchAhead = 2;
void prefetch_page(const char* bytes);

// Reads every byte. The size is a whole number of pages.
StateHash hash_from_scratch(std::span<const char> world);

// One way to compute hash_page. All give the same result.
struct VectorPath {
  using Kernel = uint64_t(const char* bytes, size_t page);

  const char* name;
  Kernel* hash_page;
  // Prefetches two pages ahead, which can speed a long run up, and slows a lone page down.
  Kernel* hash_page_of_run;
};
// Those that this processor can run, the fastest first.
std::vector<VectorPath> vector_paths();

}  // namespace tickrec::capture
