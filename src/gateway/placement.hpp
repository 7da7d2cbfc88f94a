#pragma once

#include "gateway/index/index.hpp"
#include "os/host.hpp"

namespace tickrec::gateway {

// Names a few recorders for a caller that can reach none. Recorders place rooms, so a room asks one
// of these in turn. They are fit for use as they are, too: on distinct machines, in as many zones
// as a mark needs, and with room. They are drawn by chance, so callers that come together do not
// meet.
//
// Gives fewer than were asked for if there are too few machines. Throws kUnavailable if no recorder
// is up.
protocol::Place::Reply name_recorders(const Index& index, protocol::Place request,
                                      os::Random& random);

}  // namespace tickrec::gateway
