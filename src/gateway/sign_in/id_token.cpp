#include "gateway/sign_in/id_token.hpp"

#include <cjose/cjose.h>

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "base/text.hpp"

namespace tickrec::sign_in {
namespace {

constexpr int kDeepest = 16;
constexpr size_t kLeastRsaBits = 2048;  // RFC 7518, section 3.3.
constexpr double kClockSkewS = 120;

struct Release {
  void operator()(cjose_jws_t* token) const { cjose_jws_release(token); }
  void operator()(cjose_jwk_t* key) const { cjose_jwk_release(key); }
};
using Token = std::unique_ptr<cjose_jws_t, Release>;
using Key = std::unique_ptr<cjose_jwk_t, Release>;

std::string header_of(const Token& token, const char* name) {
  const char* const text = cjose_header_get(cjose_jws_get_protected(token.get()), name, nullptr);
  return text != nullptr ? text : "";
}

// Never "none", nor a shared secret's, for which a public key could be passed off.
std::string key_type_for(const std::string& algorithm) {
  for (const char* bits : {"256", "384", "512"}) {
    if (algorithm == fmt::format("RS{}", bits) || algorithm == fmt::format("PS{}", bits))
      return "RSA";
    if (algorithm == fmt::format("ES{}", bits)) return "EC";
  }
  fail(Cause::kDenied, "the ID token's algorithm is '{}'; have the provider use RS256",
       printable(algorithm));
}

bool allows(const Json& key, const std::string& name, const std::string& value) {
  return !key.contains(name) || text_in(key, name) == value;
}

bool has_signed(const Json& described, const Token& token) {
  const std::string text = described.dump();
  const Key key(cjose_jwk_import(text.data(), text.size(), nullptr));
  if (!key || (text_in(described, "kty") == "RSA" &&
               cjose_jwk_get_keysize(key.get(), nullptr) < kLeastRsaBits))
    return false;
  return cjose_jws_verify(token.get(), key.get(), nullptr);
}

void require(bool holds, std::string_view otherwise) {
  if (!holds) fail(Cause::kDenied, "the provider's ID token {}", otherwise);
}

std::optional<double> number_in(const Json& claims, const char* name) {
  const auto found = claims.find(name);
  if (found == claims.end() || !found->is_number()) return std::nullopt;
  return found->get<double>();
}

}  // namespace

Json parse_object(std::string_view text, std::string_view what) {
  const auto shallow = [&](int depth, Json::parse_event_t /*event*/, const Json& /*parsed*/) {
    if (depth > kDeepest) fail(Cause::kDenied, "{} is nested too deeply", what);
    return true;
  };
  Json parsed = Json::parse(text, shallow, false);
  if (!parsed.is_object()) fail(Cause::kDenied, "{} is not a JSON object", what);
  return parsed;
}

std::string text_in(const Json& object, const std::string& name) {
  const auto found = object.find(name);
  return found != object.end() && found->is_string() ? found->get<std::string>() : "";
}

std::optional<Json> signed_claims(const std::string& text, const Json& key_set) {
  const auto import = [&] {
    Token token(cjose_jws_import(text.data(), text.size(), nullptr));
    require(token != nullptr, "is not a signed JWT");
    return token;
  };
  const Token head = import();
  const std::string algorithm = header_of(head, CJOSE_HDR_ALG), id = header_of(head, CJOSE_HDR_KID);
  const std::string type = key_type_for(algorithm);
  const std::unique_ptr<char, decltype(&std::free)> critical(
      cjose_header_get_raw(cjose_jws_get_protected(head.get()), "crit", nullptr), &std::free);
  require(!critical, "has an extension that tickrec does not know");

  const auto keys = key_set.find("keys");
  if (keys == key_set.end() || !keys->is_array()) return std::nullopt;
  for (const Json& key : *keys) {
    if (text_in(key, "kty") != type || !allows(key, "use", "sig") ||
        !allows(key, "alg", algorithm) || !(id.empty() || allows(key, "kid", id)))
      continue;
    const Token token = import();  // A check that fails leaves its state in the object.
    uint8_t* claims = nullptr;
    size_t size = 0;
    if (has_signed(key, token) && cjose_jws_get_plaintext(token.get(), &claims, &size, nullptr))
      return parse_object({reinterpret_cast<const char*>(claims), size}, "the ID token");
  }
  return std::nullopt;
}

void check_claims(const Json& claims, const Expected& expected) {
  require(text_in(claims, "iss") == expected.issuer, "names another issuer");
  const Json audience = claims.value("aud", Json());
  require((audience == expected.client_id || audience == Json::array({expected.client_id})) &&
              allows(claims, "azp", expected.client_id),
          "is for another audience than this client alone");
  const double now_s = expected.now_unix_ms / 1e3;
  require(number_in(claims, "exp") > now_s - kClockSkewS, "has expired; check the clocks");
  require(number_in(claims, "iat").has_value(), "has no date");
  require(number_in(claims, "nbf") < now_s + kClockSkewS, "is not valid yet; check the clocks");
  require(!expected.nonce || text_in(claims, "nonce") == *expected.nonce,
          "has the nonce of another sign-in");
  const std::string subject = text_in(claims, "sub");
  require(!subject.empty(), "has no subject");
  require(!expected.subject || subject == *expected.subject, "is of another subject");
}

}  // namespace tickrec::sign_in
