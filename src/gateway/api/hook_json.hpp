#pragma once

#include "base/json.hpp"
#include "protocol/hooks.pb.h"

// Commands and the HTTP API print the same.
namespace tickrec::api {

Json to_json(const protocol::ListHooks::Reply& listed);
Json to_json(const protocol::TestHook::Reply& tested);
// The only answer that has a hook's secret.
Json added_json(const protocol::ChangeHook& change);

}  // namespace tickrec::api
