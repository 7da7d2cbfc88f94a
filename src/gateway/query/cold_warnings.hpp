#pragma once

#include "gateway/index/fleet.hpp"
#include "protocol/gateway.pb.h"

namespace tickrec::gateway {

// Cold stores that are out of reach, full or damaged, or that recorders do not agree on.
void warn_of_cold_stores(protocol::GetStatus::Reply& status, const Fleet& fleet);

}  // namespace tickrec::gateway
