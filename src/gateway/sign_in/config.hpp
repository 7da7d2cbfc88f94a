#pragma once

#include <chrono>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "protocol/access.hpp"

namespace tickrec::sign_in {

constexpr std::string_view kEveryone = "*";  // As a group.

// The file that `tickrec provider` prints, and gateways read.
struct Config {
  std::string issuer;
  std::string client_id;
  std::string client_secret;  // Empty for a public client.
  std::string scopes;         // Empty: the usual ones that the provider lists.
  std::string groups_claim = "groups";
  std::map<protocol::Role, std::vector<std::string>> groups;
  std::string token_life = "1h";
  bool trusts_email = false;  // An address of which the provider does not say if it is verified.
  protocol::Signer signer;
  std::string authority;

  std::chrono::milliseconds life() const;
  // The strongest that any group has. Throws kInvalid if no group is named.
  protocol::Role highest_role() const;
  // The strongest that these groups give.
  std::optional<protocol::Role> role_of(const std::vector<std::string>& its_groups) const;
  // All but the signer. Throws kInvalid.
  void check() const;
};

std::string config_text(const Config& config);
// Throws kInvalid, also if it is not of the cluster whose certificate is `authority`.
Config read_config(const std::filesystem::path& file, const std::string& authority);

// Throws kInvalid unless it is HTTPS, or to loopback.
void require_private(const std::string& url, std::string_view what);

}  // namespace tickrec::sign_in
