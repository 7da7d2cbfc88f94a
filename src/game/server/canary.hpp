#pragma once

#include <string_view>

namespace tickrec::ingame {

// A server that has this symbol makes its stack canary of its session's seed.
constexpr std::string_view kCanarySymbol = "tickrec_servers_canary";

}  // namespace tickrec::ingame
