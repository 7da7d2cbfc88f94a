#pragma once

#include <array>
#include <optional>
#include <vector>

#include "format/records.hpp"
#include "uplink/live_session.hpp"
#include "uplink/spooled.pb.h"

// The holds that follow an acknowledgement. Each lists only what the acknowledged hold lacks.
namespace tickrec::uplink {

inline constexpr std::array kFollowUps{format::Hold::SHORTCUT, format::Hold::AFTERMATH,
                                       format::Hold::LEAD_UP, format::Hold::CLIENTS};

// The hold's steps and pieces, or nothing if it would add none. `pieces` are all that are known.
std::optional<format::Hold> draft_follow_up(format::Hold::Purpose purpose,
                                            const LiveSession& session, const SpooledMark& mark,
                                            const std::vector<format::Piece>& pieces);

}  // namespace tickrec::uplink
