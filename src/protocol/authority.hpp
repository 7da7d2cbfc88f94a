#pragma once

#include <filesystem>
#include <string>

#include "os/credentials.hpp"
#include "os/signing.hpp"
#include "protocol/access.hpp"

namespace tickrec::protocol {

// The key that signs a cluster's certificates and tokens. No server needs it, so it can stay with
// the operator.
class Authority {
 public:
  // Makes one in `folder`. Throws kRefused rather than replace one.
  static Authority create(const std::filesystem::path& folder);
  static Authority open(const std::filesystem::path& folder);
  static bool exists_in(const std::filesystem::path& folder);

  // Credentials with a new token. A server's also have a certificate and its key.
  os::Credentials issue(os::Host& host, const std::string& name, Role role,
                        std::chrono::milliseconds life) const;

  Signer issue_signer(os::Host& host, Role highest) const;
  const std::string& certificate() const { return identity_.certificate; }

  // `order` must start unlike a token or a certificate.
  Bytes sign(BytesView order) const { return os::sign(order, identity_.private_key); }
  // Credentials that are issued from now on do not trust this certificate.
  void note_revoked(BytesView certificate_digest) const;

 private:
  Authority(std::filesystem::path folder, os::Identity identity)
      : folder_(std::move(folder)), identity_(std::move(identity)) {}
  std::vector<Bytes> revoked_certificates() const;

  std::filesystem::path folder_;
  os::Identity identity_;
};

}  // namespace tickrec::protocol
