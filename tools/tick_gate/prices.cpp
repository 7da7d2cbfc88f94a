#include "tick_gate/prices.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <random>

#include "common/stopwatch.hpp"
#include "sdk/capture/page_hash.hpp"

namespace tickrec::tick_gate {
namespace {

using capture::kPageBytes;

constexpr size_t kPages = 10'000;  // A world's worth.
// Enough that reading the clock is a small part of the time.
constexpr size_t kPagesTimedTogether = 50;

template <typename Work>
double median_us(const std::vector<char*>& pages, const Work& work) {
  std::vector<double> times_us;
  for (auto page = pages.begin(); page != pages.end(); page += kPagesTimedTogether) {
    const double began_us = games::now_us(CLOCK_THREAD_CPUTIME_ID);
    std::for_each_n(page, kPagesTimedTogether, work);
    times_us.push_back((games::now_us(CLOCK_THREAD_CPUTIME_ID) - began_us) / kPagesTimedTogether);
  }
  std::ranges::sort(times_us);
  return times_us[times_us.size() / 2];
}

}  // namespace

Prices Prices::measure() {
  const capture::MemoryFile file("prices", kPages * kPageBytes);
  const capture::Mapping memory(file, capture::Mapping::Access::kReadWrite);
  std::ranges::fill(memory.bytes(), 1);
  std::vector<char*> pages;
  for (size_t page = 0; page < kPages; ++page) pages.push_back(&memory.bytes()[page * kPageBytes]);
  std::ranges::shuffle(pages, std::mt19937_64(std::random_device()()));

  Prices prices;
  prices.byte_us = median_us(pages, [](char* page) { capture::hash_page(page, 0); }) / kPageBytes;
  // One that changes a page table, as recording's dearer calls do. The page keeps its bytes.
  prices.system_call_us =
      median_us(pages, [](char* page) { madvise(page, kPageBytes, MADV_DONTNEED); });
  prices.fault_us = median_us(pages, [](volatile char* page) { *page = 2; });
  return prices;
}

}  // namespace tickrec::tick_gate
