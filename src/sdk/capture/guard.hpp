#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "sdk/capture/mapping.hpp"
#include "sdk/capture/tracking_costs.hpp"

namespace tickrec::capture {

// The regions of a world in which a WorkingSet may protect pages. A region is a huge page's worth.
// An escape lifts every guarded region whole, so their number bounds what it takes.
//
// Lifting what was a huge page costs four times as much on one kernel as on another. So it has the
// price of the slowest that is known, until some lifts have been timed. Regions of small pages are
// too unlike each other for that, and always have the price of a full one.
class Guard {
 public:
  enum class Kind : uint8_t {
    kUnused,  // The kernel's huge page of zeroes, which costs nothing to lift.
    kHuge,    // It was allocated as a huge page.
    kSmall,
  };

  size_t regions() const { return regions_.size(); }
  Kind kind(size_t region) const { return regions_[region].kind; }
  // It may be one past the last, which adds a region.
  void set_kind(size_t region, Kind kind);

  bool has(size_t region) const { return regions_[region].is_guarded; }
  void set(size_t region, bool is_guarded) { regions_[region].is_guarded = is_guarded; }
  // Calls `visit(first, end)` with each run of guarded regions. Safe in a signal handler.
  void for_each_run(const auto& visit) const {
    for (size_t first = 0, end = 0; first < regions(); first = end + 1) {
      for (end = first; end < regions() && has(end);) ++end;
      if (end > first) visit(first, end);
    }
  }

  Duration lift_time() const;
  // How many regions must stay open, at least, for the rest to be lifted within `limit`.
  size_t least_left_out(Duration limit) const;
  // In these two, `busy_pages` has the pages of each region that would stay open anyway.
  // The open region that saves the most hashing for its price, of those that `limit` has room for.
  std::optional<size_t> best_to_add(Duration limit, std::span<const uint16_t> busy_pages) const;
  // The guarded one that saves the least, of those that cost anything.
  std::optional<size_t> best_to_drop(std::span<const uint16_t> busy_pages) const;

  // A region of kHuge, with most of its pages protected, has taken so long to lift.
  void note_lift(Duration time);
  bool lacks_timings() const { return timed_ < kTimings; }

 private:
  static constexpr size_t kTimings = 5;
  struct Region {
    Kind kind = Kind::kUnused;
    bool is_guarded = false;
  };

  Duration price(Kind kind) const;
  Duration price(size_t region) const { return price(kind(region)); }
  double saving(size_t region, std::span<const uint16_t> busy_pages) const;

  std::vector<Region> regions_;
  Duration huge_price_ = TrackingCosts::usual().huge_lift * kHugePagePages;
  std::array<Duration, kTimings> timings_{};  // The latest.
  size_t timed_ = 0;
};

}  // namespace tickrec::capture
