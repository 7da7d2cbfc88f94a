#include "sdk/capture/guard.hpp"

#include <algorithm>

namespace tickrec::capture {

using namespace std::chrono_literals;

Duration Guard::price(Kind kind) const {
  static const Duration small_price = TrackingCosts::usual().small_lift * kHugePagePages;
  return kind == Kind::kUnused ? 0s : kind == Kind::kHuge ? huge_price_ : small_price;
}

void Guard::set_kind(size_t region, Kind kind) {
  if (region == regions()) regions_.emplace_back();
  regions_[region].kind = kind;
}

Duration Guard::lift_time() const {
  Duration sum{};
  for (size_t region = 0; region < regions(); ++region) sum += has(region) ? price(region) : 0s;
  return sum;
}

size_t Guard::least_left_out(Duration limit) const {
  size_t left_out = 0;
  for (const Kind cheapest : {Kind::kHuge, Kind::kSmall}) {
    const int64_t count = std::ranges::count(regions_, cheapest, &Region::kind);
    const Duration each = price(cheapest);
    const int64_t fit = std::min(count, limit / each);
    limit -= fit * each;
    left_out += count - fit;
  }
  return left_out;
}

double Guard::saving(size_t region, std::span<const uint16_t> busy_pages) const {
  return 1.0us * (kHugePagePages - busy_pages[region]) / (price(region) + 1ns);
}

std::optional<size_t> Guard::best_to_add(Duration limit,
                                         std::span<const uint16_t> busy_pages) const {
  const Duration room = limit - lift_time();
  std::optional<size_t> best;
  for (size_t region = 0; region < regions(); ++region) {
    if (has(region) || price(region) > room) continue;
    if (!best || saving(region, busy_pages) > saving(*best, busy_pages)) best = region;
  }
  return best;
}

std::optional<size_t> Guard::best_to_drop(std::span<const uint16_t> busy_pages) const {
  std::optional<size_t> best;
  for (size_t region = 0; region < regions(); ++region) {
    if (!has(region) || price(region) == 0s) continue;
    if (!best || saving(region, busy_pages) < saving(*best, busy_pages)) best = region;
  }
  return best;
}

// The second slowest, so that one stall does not count. More can raise it only so far.
void Guard::note_lift(Duration time) {
  timings_[timed_++ % kTimings] = time;
  if (lacks_timings()) return;
  std::array sorted = timings_;
  std::ranges::sort(sorted);
  const Duration most = 3 * TrackingCosts::usual().huge_lift * kHugePagePages;
  huge_price_ = std::clamp<Duration>(sorted[kTimings - 2], 1us, most);
}

}  // namespace tickrec::capture
