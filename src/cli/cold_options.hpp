#pragma once

#include "http/client/client.hpp"
#include "os/real_host.hpp"
#include "protocol/settings.hpp"
#include "recorder/store/options.hpp"

namespace tickrec::cli {

// `real` and `client` must outlive the result. Throws kInvalid, naming the setting.
recorder::ColdOptions cold_options(const protocol::Settings& settings, os::RealHost& real,
                                   http::Client& client);

}  // namespace tickrec::cli
