#pragma once

#include <optional>
#include <string>

#include "base/json.hpp"

// What OpenID Connect Core 1.0 asks of whoever takes an ID token, in its section 3.1.3.7.
namespace tickrec::sign_in {

// Throws kDenied unless it is a JSON object of modest depth. `what` is a subject.
Json parse_object(std::string_view text, std::string_view what);
// Empty unless `object` has such a text.
std::string text_in(const Json& object, const std::string& name);

// Its claims, or nothing if no key of the set has signed it. Throws kDenied if it is malformed, or
// is not signed with a public key's algorithm.
std::optional<Json> signed_claims(const std::string& token, const Json& key_set);

struct Expected {
  std::string issuer;
  std::string client_id;
  int64_t now_unix_ms = 0;
  std::optional<std::string> nonce;    // Of a sign-in.
  std::optional<std::string> subject;  // Of a renewal.
};
// Throws kDenied, and says which claim is wrong.
void check_claims(const Json& claims, const Expected& expected);

}  // namespace tickrec::sign_in
