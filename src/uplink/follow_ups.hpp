#pragma once

#include <optional>
#include <vector>

#include "format/records.hpp"
#include "uplink/live_session.hpp"
#include "uplink/spooled.pb.h"

// The holds that follow an acknowledgement. Each lists only what the acknowledged hold lacks.
namespace tickrec::uplink {

// The steps from the window's first to the end of the aftermath.
StepRange with_aftermath(const LiveSession& session, const SpooledMark& mark);

Step start_of_lead_up(const LiveSession& session, const SpooledMark& mark);

// The hold's steps and pieces, or nothing if it would add none. `pieces` are all that are known,
// or for CLIENTS the uploads and reports to choose from.
std::optional<format::Hold> draft_follow_up(format::Hold::Purpose purpose,
                                            const LiveSession& session, const SpooledMark& mark,
                                            std::vector<format::Piece> pieces);

}  // namespace tickrec::uplink
