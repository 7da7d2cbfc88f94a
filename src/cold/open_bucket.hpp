#pragma once

#include <memory>

#include "cold/bucket.hpp"
#include "http/client/client.hpp"
#include "os/real_host.hpp"

namespace tickrec::cold {

// `place` is an s3:// URL or an absolute path. `key` is "ID:SECRET", or empty for the one in
// AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. No other source of credentials is ever asked. It
// makes no call yet. Throws kInvalid, and never repeats the key.
std::shared_ptr<Bucket> open_bucket(os::RealHost& real, http::Client& client,
                                    const std::string& place, const std::string& key);

}  // namespace tickrec::cold
