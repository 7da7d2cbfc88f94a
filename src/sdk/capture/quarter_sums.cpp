#include "sdk/capture/quarter_sums.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <bit>

namespace tickrec::capture {
namespace {

// Reading this many from memory takes about 50 µs.
constexpr size_t kQuartersWorthSparing = 512;

template <size_t kBytes>
void prefetch_lines(const void* start) {
  for (size_t at = 0; at < kBytes; at += kLineBytes)
    __builtin_prefetch(static_cast<const char*>(start) + at);
}

}  // namespace

// Huge pages take a fifth off the time for scattered writes.
QuarterSums::QuarterSums() { madvise(sums_.bytes().data(), sums_.bytes().size(), MADV_HUGEPAGE); }

bool QuarterSums::would_pay(std::span<const WrittenPage> written) {
  size_t spared = 0;
  for (const WrittenPage& page : written) spared += kPageQuarters - std::popcount(page.quarters);
  return spared >= kQuartersWorthSparing;
}

void QuarterSums::cover(size_t pages) {
  for (size_t page = covered_pages_; page < pages; ++page) {
    set_known(page, 0);
    sums(page) = {};
  }
  covered_pages_ = std::max<size_t>(covered_pages_, pages);
}

void QuarterSums::release() {
  TICKREC_ASSERT(covered_pages_ == 0);
  madvise(sums_.bytes().data(), sums_.bytes().size(), MADV_DONTNEED);
}

void QuarterSums::forget(WrittenPage written) {
  if (written.page < covered_pages_)
    set_known(written.page, known(written.page) & ~written.quarters);
}

void QuarterSums::forget(size_t first_page, size_t end_page) {
  end_page = std::min<size_t>(end_page, covered_pages_);
  for (size_t page = first_page; page < end_page; ++page) set_known(page, 0);
}

void QuarterSums::prefetch(const char* bytes, size_t page) const {
  if (page >= covered_pages_) return prefetch_page(bytes);
  prefetch_lines<sizeof(PageSums)>(&sums(page));
  for (unsigned left = kAllQuarters & ~known(page); left != 0; left &= left - 1) {
    prefetch_lines<kQuarterBytes>(bytes + std::countr_zero(left) * kQuarterBytes);
  }
}

uint64_t QuarterSums::hash(const char* bytes, size_t page) {
  if (page >= covered_pages_) return hash_page(bytes, page);
  const uint64_t hash = sum_up(bytes, page);
  trust(page);
  return hash;
}

uint64_t QuarterSums::sum_up(const char* bytes, size_t page) const {
  return hash_quarters(bytes, page, kAllQuarters & ~known(page), sums(page));
}

void QuarterSums::trust(size_t page) { set_known(page, kAllQuarters); }

Quarters QuarterSums::known(size_t page) const {
  return known_[page].load(std::memory_order_relaxed);
}

void QuarterSums::set_known(size_t page, Quarters quarters) {
  known_[page].store(quarters, std::memory_order_relaxed);
}

PageSums& QuarterSums::sums(size_t page) const {
  return reinterpret_cast<PageSums*>(sums_.bytes().data())[page];
}

}  // namespace tickrec::capture
