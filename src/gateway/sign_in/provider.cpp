#include "gateway/sign_in/provider.hpp"

#include <algorithm>
#include <boost/algorithm/string.hpp>

#include "base/text.hpp"
#include "format/object.hpp"
#include "http/client/url.hpp"
#include "os/secrets.hpp"

namespace tickrec::sign_in {
namespace {

using namespace std::chrono_literals;

constexpr os::Duration kTimeout = 5s;
constexpr os::Duration kDescriptionLife = 10min;  // So a key that is withdrawn ends in this time.
constexpr size_t kQuotedBytes = 200;

std::string without_slash(const std::string& url) {
  return url.ends_with('/') ? url.substr(0, url.size() - 1) : url;
}

bool lists(const Json& object, const char* name, const std::string& value) {
  const auto list = object.find(name);
  return list != object.end() && list->is_array() &&
         std::find(list->begin(), list->end(), value) != list->end();
}

std::string endpoint_in(const Json& metadata, const std::string& name) try {
  const std::string url = text_in(metadata, name);
  require_private(url, "the provider's " + name);
  return url;
} catch (const Error& error) {
  throw Error(Cause::kDenied, error.what());
}

std::string scopes_for(const Config& config, const Json& metadata) {
  if (!config.scopes.empty()) return config.scopes;
  std::string scopes = "openid";
  for (const std::string scope : {"email", "profile", "groups", "offline_access"}) {
    const bool is_standard = scope == "email" || scope == "profile";
    if (metadata.contains("scopes_supported") ? lists(metadata, "scopes_supported", scope)
                                              : is_standard)
      scopes += " " + scope;
  }
  return scopes;
}

// A claim's own name may have full stops, as a URL does. If there is none such, they lead inward.
const Json* claim_at(const Json& claims, const std::string& path) {
  if (const auto whole = claims.find(path); whole != claims.end()) return &*whole;
  const size_t stop = path.find('.');
  const auto outer = claims.find(path.substr(0, stop));
  return outer == claims.end() ? nullptr : claim_at(*outer, path.substr(stop + 1));
}

std::optional<std::vector<std::string>> groups_in(const Json& claims, const std::string& path) {
  const Json* const claim = claim_at(claims, path);
  if (claim == nullptr) return std::nullopt;
  std::vector<std::string> groups;
  for (const Json& group : claim->is_array() ? *claim : Json::array({*claim})) {
    if (group.is_string()) groups.push_back(group.get<std::string>());
  }
  return groups;
}

// People may choose their own user names, and a name lets its bearer write sessions. The @ keeps
// them apart from rooms' names. They may have chosen an unverified address too.
std::string name_in(const Json& claims, const Config& config) {
  std::string email = text_in(claims, "email");
  const Json verified = claims.value("email_verified", Json(config.trusts_email));
  if (email.find('@') != std::string::npos && (verified == true || verified == "true"))
    return email;
  const std::string chosen = text_in(claims, "preferred_username");
  return fmt::format("{}@{}", chosen.empty() ? text_in(claims, "sub") : chosen,
                     http::origin_of(config.issuer, "the issuer").host);
}

// The ID token's claims count first. But `email_verified` is only about the address beside it.
Json joined(const Json& claims, Json user_info) {
  if (claims.contains("email") && text_in(claims, "email") != text_in(user_info, "email"))
    user_info.erase("email_verified");
  Json own = claims;
  if (!own.contains("email")) own.erase("email_verified");
  user_info.update(own);
  return user_info;
}

}  // namespace

struct Provider::Description {
  std::string issuer;  // As it names itself, which may differ from the file by a final slash.
  Json metadata;
  Json keys;
  os::Time fetched;
};

os::Task<Json> Provider::fetch(http::Call call, std::string what) {
  call.timeout = kTimeout;
  call.headers["Accept"] = "application/json";
  os::Task<http::Reply> sending = web_.send(std::move(call));
  os::Outcome<http::Reply> reply = co_await os::attempt(std::move(sending));
  if (!reply) {
    fail(Cause::kUnavailable, "the sign-in provider did not give {}: {}", what,
         reply.error().what());
  }
  // Only this is the provider's word on a person (RFC 6749, section 5.2). The rest may pass.
  const bool is_refusal = reply->status == 400 || reply->status == 401;
  if (!(reply->ok() || is_refusal) || !Json::accept(reply->body)) {
    fail(Cause::kUnavailable, "the sign-in provider did not give {}: it answered {}{}", what,
         reply->status, reply->ok() ? ", with no JSON" : "");
  }
  Json json = parse_object(reply->body, "the sign-in provider's answer");
  if (reply->ok()) co_return json;
  const std::string why = text_in(json, "error") + " " + text_in(json, "error_description");
  fail(Cause::kDenied, "the sign-in provider refused {}: {}", what,
       printable(boost::trim_copy(why).substr(0, kQuotedBytes)));
}

os::Task<Provider::Described> Provider::describe(bool afresh) {
  if (!afresh && described_ && clock_.now() < described_->fetched + kDescriptionLife)
    co_return described_;
  const auto found = std::make_shared<Description>();
  found->fetched = clock_.now();
  http::Call call;
  call.url = without_slash(config_.issuer) + "/.well-known/openid-configuration";
  found->metadata = co_await fetch(call, "its configuration");
  found->issuer = text_in(found->metadata, "issuer");
  if (without_slash(found->issuer) != without_slash(config_.issuer)) {
    fail(Cause::kDenied, "the provider's issuer is '{}', but the gateway's file has '{}'",
         printable(found->issuer.substr(0, kQuotedBytes)), config_.issuer);
  }
  call.url = endpoint_in(found->metadata, "jwks_uri");
  found->keys = co_await fetch(call, "its keys");
  co_return described_ = found;
}

os::Task<std::string> Provider::address_for(protocol::SigningIn attempt) {
  const Described provider = co_await describe();
  const std::string scopes = scopes_for(config_, provider->metadata);
  http::Fields query{
      {"response_type", "code"},
      {"client_id", config_.client_id},
      {"redirect_uri", attempt.redirect()},
      {"scope", scopes},
      {"state", attempt.state()},
      {"nonce", attempt.nonce()},
      {"code_challenge", os::to_base64url(format::object_id(attempt.verifier()).view())},
      {"code_challenge_method", "S256"}};
  // Section 11 of the specification: without it, a provider may leave the refresh token out.
  if (scopes.find("offline_access") != std::string::npos) query["prompt"] = "consent";
  const std::string endpoint = endpoint_in(provider->metadata, "authorization_endpoint");
  co_return endpoint + (endpoint.find('?') == std::string::npos ? "?" : "&") +
      http::form_encode(query);
}

http::Call Provider::as_client(const Description& provider, const std::string& endpoint,
                               http::Fields form) const {
  constexpr const char* kMethods = "token_endpoint_auth_methods_supported";
  const Json& metadata = provider.metadata;
  http::Call call{.method = "POST", .url = endpoint_in(metadata, endpoint), .timeout = kTimeout};
  if (config_.client_secret.empty()) {
    form["client_id"] = config_.client_id;
  } else if (metadata.contains(kMethods) && !lists(metadata, kMethods, "client_secret_basic")) {
    form.insert({{"client_id", config_.client_id}, {"client_secret", config_.client_secret}});
  } else {
    call.headers["Authorization"] =
        "Basic " + os::to_base64(http::percent_encode(config_.client_id) + ":" +
                                 http::percent_encode(config_.client_secret));
  }
  call.headers["Content-Type"] = "application/x-www-form-urlencoded";
  call.body = http::form_encode(form);
  return call;
}

os::Task<Json> Provider::redeem(protocol::SigningIn attempt, std::string code, std::string issuer) {
  const Described provider = co_await describe();
  const bool names_itself =
      provider->metadata.value("authorization_response_iss_parameter_supported", Json()) == true;
  if ((names_itself || !issuer.empty()) && issuer != provider->issuer)
    fail(Cause::kDenied, "the answer came from another issuer");
  const http::Fields form{{"grant_type", "authorization_code"},
                          {"code", code},
                          {"redirect_uri", attempt.redirect()},
                          {"code_verifier", attempt.verifier()}};
  const http::Call call = as_client(*provider, "token_endpoint", form);
  co_return co_await fetch(call, "a token");
}

os::Task<Json> Provider::refresh(std::string refresh_token) {
  const Described provider = co_await describe();
  const http::Fields form{{"grant_type", "refresh_token"}, {"refresh_token", refresh_token}};
  const http::Call call = as_client(*provider, "token_endpoint", form);
  co_return co_await fetch(call, "a token");
}

os::Task<> Provider::revoke(std::string refresh_token) {
  const Described provider = co_await describe();
  if (!provider->metadata.contains("revocation_endpoint"))
    fail(Cause::kRefused,
         "the provider has no way to be told, so a copy of this sign-in would still work");
  const http::Fields form{{"token", refresh_token}, {"token_type_hint", "refresh_token"}};
  const http::Call call = as_client(*provider, "revocation_endpoint", form);
  const http::Reply reply = co_await web_.send(call);
  if (!reply.ok()) fail(Cause::kUnavailable, "the sign-in provider answered {}", reply.status);
}

// The provider may have begun to use a new key.
os::Task<Json> Provider::claims_in(std::string id_token) {
  for (int tries = 0; tries < 2; ++tries) {
    const Described provider = co_await describe(tries > 0);
    if (std::optional<Json> claims = signed_claims(id_token, provider->keys)) co_return *claims;
  }
  fail(Cause::kDenied, "the provider's ID token is signed by none of its keys");
}

os::Task<Person> Provider::identify(Json tokens, Expected expected) {
  const Described provider = co_await describe();
  expected.issuer = provider->issuer;
  expected.client_id = config_.client_id;
  // A renewal may bring no ID token (section 12.2).
  const std::string id_token = text_in(tokens, "id_token");
  const bool has_id_token = !id_token.empty() || !expected.subject;
  Json claims = Json::object();
  if (has_id_token) {
    claims = co_await claims_in(id_token);
    check_claims(claims, expected);
  }
  const std::string subject = expected.subject.value_or(text_in(claims, "sub"));

  const bool is_whole = claim_at(claims, config_.groups_claim) != nullptr &&
                        claims.contains("email") &&
                        (claims.contains("email_verified") || config_.trusts_email);
  if (!is_whole && (!has_id_token || provider->metadata.contains("userinfo_endpoint"))) {
    http::Call call{.url = endpoint_in(provider->metadata, "userinfo_endpoint")};
    call.headers["Authorization"] = "Bearer " + text_in(tokens, "access_token");
    Json more = co_await fetch(call, "the user's details");
    if (text_in(more, "sub") != subject)
      fail(Cause::kDenied, "the provider has sent the details of another subject");
    claims = joined(claims, std::move(more));
  }
  Person person{subject, name_in(claims, config_), groups_in(claims, config_.groups_claim)};
  co_return person;
}

}  // namespace tickrec::sign_in
