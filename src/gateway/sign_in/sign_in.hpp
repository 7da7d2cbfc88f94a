#pragma once

#include "gateway/sign_in/provider.hpp"

namespace tickrec::sign_in {

// Turns the provider's word into short tokens, which every server can check by itself. It stores
// nothing: each step hands its caller a sealed text, which any gateway with the same Config opens.
// journal/sign-in.md has the reasons. All of it throws kDenied or kUnavailable, as Provider does.
class SignIn {
 public:
  // `web` and `gatekeeper` must outlive it.
  SignIn(os::Host& host, http::Client& web, const protocol::Gatekeeper& gatekeeper, Config config);

  struct Started {
    std::string address;  // Of the provider's page.
    std::string attempt;
  };
  // `challenge` is the SHA-256 of a key that the caller keeps. No renewal works without that key.
  os::Task<Started> start(std::string redirect, Bytes challenge);

  // What the provider has sent the browser back with.
  struct Return {
    std::string attempt;
    std::string state;
    std::string code;
    std::string issuer;
  };
  // Gives a renewal.
  os::Task<std::string> finish(Return returned);
  os::Task<protocol::RenewToken::Reply> renew(protocol::RenewToken request);

  const Config& config() const { return config_; }
  // Empty, unless its signer has ended or soon will.
  std::string warning() const;

 private:
  class Turn;

  template <typename Message>
  std::string seal(const Message& message) const;
  template <typename Message>
  Message unseal(const std::string& text) const;
  void require_signer() const;
  std::string token_id_for(const std::string& subject) const;
  void take_word(protocol::SignedIn& signed_in, const Person& person) const;

  os::Host& host_;
  const protocol::Gatekeeper& gatekeeper_;
  const Config config_;
  const protocol::Caller signer_;
  Provider provider_;
  unsigned at_provider_ = 0;  // Callers who are waiting for it.
};

}  // namespace tickrec::sign_in
