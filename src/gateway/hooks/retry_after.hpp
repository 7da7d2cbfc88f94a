#pragma once

#include "http/client/client.hpp"

namespace tickrec::gateway {

// For how long a reply asks to be left alone, in seconds or as a date (RFC 9110, section 10.2.3).
// It is at most an hour, and 0 if the reply does not say.
uint64_t retry_after_ms(const http::Reply& reply, int64_t now_unix_ms);

}  // namespace tickrec::gateway
