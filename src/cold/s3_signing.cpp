#include "cold/s3_signing.hpp"

#include <array>
#include <ctime>

#include "cold/digests.hpp"
#include "http/client/url.hpp"

namespace tickrec::cold {
namespace {

constexpr std::string_view kAlgorithm = "AWS4-HMAC-SHA256";

std::string time_stamp(int64_t unix_ms) {
  const std::time_t seconds = unix_ms / 1000;
  std::tm parts{};
  ::gmtime_r(&seconds, &parts);
  std::array<char, 32> text{};
  return {text.data(), std::strftime(text.data(), text.size(), "%Y%m%dT%H%M%SZ", &parts)};
}

}  // namespace

http::Fields signed_headers(const S3Request& request, const S3Key& key, std::string_view region,
                            int64_t unix_ms) {
  const std::string stamp = time_stamp(unix_ms);
  http::Fields headers = request.headers;
  headers["x-amz-content-sha256"] = request.body_sha256;
  headers["x-amz-date"] = stamp;
  if (!key.session_token.empty()) headers["x-amz-security-token"] = key.session_token;

  std::string lines;
  std::string names;
  for (const auto& [name, value] : headers) {
    lines += fmt::format("{}:{}\n", name, value);
    names += (names.empty() ? "" : ";") + name;
  }
  const std::string canonical =
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request.method, request.path,
                  http::form_encode(request.query), lines, names, request.body_sha256);

  const std::string day = stamp.substr(0, 8);
  const std::array<std::string_view, 4> parts{day, region, "s3", "aws4_request"};
  Bytes signing_key = "AWS4" + key.secret;
  for (const std::string_view part : parts) signing_key = hmac_sha256(signing_key, part);
  const std::string scope = fmt::format("{}", fmt::join(parts, "/"));
  const std::string text =
      fmt::format("{}\n{}\n{}\n{}", kAlgorithm, stamp, scope, format::object_id(canonical).hex());
  headers["authorization"] =
      fmt::format("{} Credential={}/{},SignedHeaders={},Signature={}", kAlgorithm, key.id, scope,
                  names, to_hex(hmac_sha256(signing_key, text)));
  return headers;
}

}  // namespace tickrec::cold
