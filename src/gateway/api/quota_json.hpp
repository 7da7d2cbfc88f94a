#pragma once

#include "base/json.hpp"
#include "protocol/quotas.pb.h"

// What `tickrec quota --json` and the HTTP API both give.
namespace tickrec::api {

Json to_json(const protocol::ListQuotas::Reply& list);
Json to_json(const protocol::Quota& quota, const protocol::SetQuota::Reply& reply);

}  // namespace tickrec::api
