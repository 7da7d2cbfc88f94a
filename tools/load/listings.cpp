#include "load/listings.hpp"

#include <algorithm>

namespace tickrec::load {

bool was_listed_late(const PressTrace& press, const Listings& listings) {
  // A mark is dated by its room's calendar, which may be off by a few seconds.
  constexpr double kSurelyAskedForS = kLookBackS - 10;
  const auto due = std::ranges::lower_bound(listings.looks_s, press.saved_s + kListedWithinS);
  if (press.mark.empty() || due == listings.looks_s.end() || *due > press.at_s + kSurelyAskedForS)
    return false;
  const auto seen = listings.first_seen_s.find(press.mark);
  return seen == listings.first_seen_s.end() || seen->second > *due;
}

}  // namespace tickrec::load
