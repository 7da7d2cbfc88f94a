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
                                       format::Hold::LEAD_UP, format::Hold::CLIENTS,
                                       format::Hold::CLIENTS};

// The last of them is for screenshots that came too late for the one before.
inline bool is_at_late_screenshots(const SpooledMark& mark) {
  return mark.follow_ups_done() + 1 == kFollowUps.size();
}

// The steps from the window's first to the end of the aftermath.
StepRange with_aftermath(const LiveSession& session, const SpooledMark& mark);

// Of one screenshot that cannot wait for the others.
format::Hold draft_for_screenshot(const SpooledMark& mark, const format::Piece& screenshot);

// The hold's steps and pieces, or nothing if it would add none. `pieces` are all that are known.
std::optional<format::Hold> draft_follow_up(format::Hold::Purpose purpose,
                                            const LiveSession& session, const SpooledMark& mark,
                                            const std::vector<format::Piece>& pieces);

}  // namespace tickrec::uplink
