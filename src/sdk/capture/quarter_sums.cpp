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
    known(page) = 0;
    sums(page) = {};
  }
  covered_pages_ = std::max<size_t>(covered_pages_, pages);
}

void QuarterSums::forget(WrittenPage written) {
  if (written.page < covered_pages_) known(written.page) &= ~written.quarters;
}

void QuarterSums::forget(size_t first_page, size_t end_page) {
  end_page = std::min<size_t>(end_page, covered_pages_);
  if (first_page < end_page) std::fill_n(&known(first_page), end_page - first_page, 0);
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
  const Quarters unknown = kAllQuarters & ~known(page);
  known(page) = kAllQuarters;
  return hash_quarters(bytes, page, unknown, sums(page));
}

Quarters& QuarterSums::known(size_t page) const {
  return reinterpret_cast<Quarters*>(known_.bytes().data())[page];
}

PageSums& QuarterSums::sums(size_t page) const {
  return reinterpret_cast<PageSums*>(sums_.bytes().data())[page];
}

}  // namespace tickrec::capture
