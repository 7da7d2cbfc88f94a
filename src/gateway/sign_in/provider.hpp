#pragma once

#include <memory>
#include <nlohmann/json.hpp>

#include "gateway/sign_in/config.hpp"
#include "gateway/sign_in/id_token.hpp"
#include "http/client/client.hpp"
#include "protocol/sign_in.pb.h"

namespace tickrec::sign_in {

// Who the provider says that someone is.
struct Person {
  std::string subject;
  std::string name;                                // It has an @.
  std::optional<std::vector<std::string>> groups;  // Absent if the provider has sent no such claim.
};

// A studio's OpenID provider, as a client of the authorization code flow calls it. Nothing is
// fetched until someone signs in. All of it throws kDenied if the provider refuses, or sends what
// must not be trusted, and kUnavailable if it gives no answer.
class Provider {
 public:
  // All three must outlive it.
  Provider(const os::Loop& clock, http::Client& web, const Config& config)
      : clock_(clock), web_(web), config_(config) {}

  // Where to send the browser.
  os::Task<std::string> address_for(protocol::SigningIn attempt);
  // `issuer` is what came back with the code, if anything did (RFC 9207).
  os::Task<Json> redeem(protocol::SigningIn attempt, std::string code, std::string issuer);
  // The provider may take a refresh token only once.
  os::Task<Json> refresh(std::string refresh_token);
  // Throws kRefused if the provider has no way to (RFC 7009).
  os::Task<> revoke(std::string refresh_token);
  // From what redeem() and refresh() give.
  os::Task<Person> identify(Json tokens, Expected expected);

 private:
  struct Description;
  using Described = std::shared_ptr<const Description>;

  os::Task<Described> describe(bool afresh = false);
  os::Task<Json> fetch(http::Call call, std::string what);
  http::Call as_client(const Description& provider, const std::string& endpoint,
                       http::Fields form) const;
  os::Task<Json> claims_in(std::string id_token);

  const os::Loop& clock_;
  http::Client& web_;
  const Config& config_;
  Described described_;
};

}  // namespace tickrec::sign_in
