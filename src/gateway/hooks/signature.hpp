#pragma once

#include <string>

#include "http/client/client.hpp"

// Secrets and signatures, as version 1.0.0 of Standard Webhooks has them.
namespace tickrec::gateway {

constexpr size_t kHookSecretBytes = 32;

// "whsec_" and base64, which is what the verifying libraries take.
std::string printed_secret(BytesView secret);
// The three webhook- headers of one attempt. `id` must have no full stop.
http::Fields signed_headers(const std::string& id, int64_t unix_ms, BytesView body,
                            BytesView secret);

}  // namespace tickrec::gateway
