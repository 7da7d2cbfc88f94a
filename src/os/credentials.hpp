#pragma once

#include <functional>
#include <string>
#include <vector>

namespace tickrec::os {

// What a process shows to its peers and trusts of them. Certificates and keys are PEM text.
struct Credentials {
  std::string token;        // Shown on every connection that this process makes.
  std::string authority;    // The cluster's certificate. It vouches for servers and signs tokens.
  std::string certificate;  // A server's own, needed to listen off loopback.
  std::string private_key;
  std::vector<std::string> revoked_certificates;  // Digests: see certificate_digest().
  std::string revocations_folder;  // Where it keeps those that servers tell it of. May be empty.
  // Set if the token is replaced as it ages. It gives the newest, from any thread, and may block.
  std::function<std::string()> renew;

  std::string current_token() const { return renew ? renew() : token; }
};

}  // namespace tickrec::os
