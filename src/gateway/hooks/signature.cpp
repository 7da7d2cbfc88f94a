#include "gateway/hooks/signature.hpp"

#include "os/secrets.hpp"

namespace tickrec::gateway {

std::string printed_secret(BytesView secret) { return "whsec_" + os::to_base64(secret); }

http::Fields signed_headers(const std::string& id, int64_t unix_ms, BytesView body,
                            BytesView secret) {
  TICKREC_ASSERT(id.find('.') == std::string::npos);
  const std::string seconds = std::to_string(unix_ms / 1000);
  const Bytes signature = os::hmac_sha256(secret, fmt::format("{}.{}.{}", id, seconds, body));
  return {{"webhook-id", id},
          {"webhook-timestamp", seconds},
          {"webhook-signature", "v1," + os::to_base64(signature)}};
}

}  // namespace tickrec::gateway
