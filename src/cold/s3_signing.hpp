#pragma once

#include "http/client/client.hpp"

namespace tickrec::cold {

struct S3Key {
  std::string id;
  std::string secret;
  std::string session_token;  // May be empty.
};

// What is signed of a request.
struct S3Request {
  std::string method;
  std::string path;  // Escaped.
  http::Fields query;
  http::Fields headers;  // Names are in lower case, and `host` is among them.
  std::string body_sha256;
};

// The request's headers, and those that AWS Signature Version 4 adds.
http::Fields signed_headers(const S3Request& request, const S3Key& key, std::string_view region,
                            int64_t unix_ms);

}  // namespace tickrec::cold
