// What a room's reports say that it has dropped.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/json.hpp"
#include "base/step.hpp"
#include "format/report.pb.h"

namespace tickrec::format {

// For asking about all of a session.
constexpr Step kLastPossibleStep(uint64_t{1} << 62);

inline bool is_of_uploads(const Drop& drop) {
  return drop.kind() == Piece::FRAMES || drop.kind() == Piece::SCREENSHOT;
}

// Those that lie in `steps`, by step and client. A report that repeats counts once.
std::vector<Drop> drops_in(const std::vector<Report>& reports, StepRange steps);

struct LatestDrops {
  std::vector<Drop> listed;  // In the same order.
  uint64_t earlier = 0;      // How many are left out.
};
// From a session's newest report alone. Nothing, for a room with an older uplink.
std::optional<LatestDrops> latest_drops(const Report& newest);

// What a drop of that kind counts. These names are part of the JSON output, so they never change.
std::string_view dropped_things(Piece::Kind kind);
Json drops_json(const std::vector<Drop>& drops);

}  // namespace tickrec::format
