#include "format/press_counts.hpp"

#include <algorithm>

namespace tickrec::format {
namespace {

void add_to_entry(PressCounts& counts, size_t entry, uint64_t more) {
  counts.mutable_by_wait()->Resize(kPressWaitsMs.size() + 1, 0);
  counts.set_by_wait(static_cast<int>(entry), count_by_wait(counts, entry) + more);
}

uint64_t growth(uint64_t before, uint64_t after) { return after - std::min(before, after); }

}  // namespace

void add_wait(PressCounts& counts, std::chrono::microseconds wait) {
  const auto is_passed = [&](int ms) { return wait > std::chrono::milliseconds(ms); };
  add_to_entry(counts, std::ranges::count_if(kPressWaitsMs, is_passed), 1);
  counts.set_waited_us(counts.waited_us() + wait.count());
}

void add_growth(PressCounts& totals, const PressCounts& before, const PressCounts& after) {
  totals.set_saved(totals.saved() + growth(before.saved(), after.saved()));
  totals.set_shortened(totals.shortened() + growth(before.shortened(), after.shortened()));
  totals.set_refused(totals.refused() + growth(before.refused(), after.refused()));
  totals.set_waited_us(totals.waited_us() + growth(before.waited_us(), after.waited_us()));
  for (size_t entry = 0; entry <= kPressWaitsMs.size(); ++entry)
    add_to_entry(totals, entry, growth(count_by_wait(before, entry), count_by_wait(after, entry)));
}

uint64_t count_by_wait(const PressCounts& counts, size_t entry) {
  const int index = static_cast<int>(entry);
  return index < counts.by_wait_size() ? counts.by_wait(index) : 0;
}

}  // namespace tickrec::format
