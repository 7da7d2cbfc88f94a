#include "gateway/sign_in/config.hpp"

#include <algorithm>
#include <sstream>

#include <toml++/toml.h>

#include "base/files.hpp"
#include "base/text.hpp"
#include "http/client/url.hpp"
#include "os/signing.hpp"

namespace tickrec::sign_in {
namespace {

using protocol::Role;
using namespace std::chrono_literals;

constexpr int64_t kVersion = 1;
constexpr std::array kStrongestFirst{Role::kOperator, Role::kEngineer, Role::kViewer};

std::string key_of(Role role) { return fmt::format("{}s", protocol::role_name(role)); }

template <typename AnyConfig>
auto texts_of(AnyConfig& config) {
  return std::array{std::pair{"issuer", &config.issuer},
                    std::pair{"client_id", &config.client_id},
                    std::pair{"client_secret", &config.client_secret},
                    std::pair{"scopes", &config.scopes},
                    std::pair{"groups_claim", &config.groups_claim},
                    std::pair{"token_life", &config.token_life},
                    std::pair{"token", &config.signer.token},
                    std::pair{"private_key", &config.signer.private_key},
                    std::pair{"authority", &config.authority}};
}

std::string text_in(const toml::node& node, std::string_view key) {
  if (!node.is_string()) fail(Cause::kInvalid, "'{}' takes text in quotes", key);
  return node.as_string()->get();
}

Config parse(toml::table table) {
  if (table["version"].value<int64_t>() != kVersion)
    fail(Cause::kInvalid, "it is not from 'tickrec provider', or is from a newer one");
  table.erase("version");
  Config config;
  config.trusts_email = table["trust_email"].value_or(false);
  if (table["trust_email"].is_boolean()) table.erase("trust_email");
  for (const auto& [key, text] : texts_of(config)) {
    if (const toml::node* node = table.get(key)) *text = text_in(*node, key);
    table.erase(key);
  }
  for (const Role role : kStrongestFirst) {
    const std::string key = key_of(role);
    if (const toml::array* list = table[key].as_array()) {
      for (const toml::node& group : *list) config.groups[role].push_back(text_in(group, key));
    } else if (const toml::node* one = table.get(key)) {
      config.groups[role].push_back(text_in(*one, key));
    }
    table.erase(key);
  }
  if (!table.empty())
    fail(Cause::kInvalid, "'{}' is unknown", printable(table.begin()->first.str()));
  return config;
}

}  // namespace

std::chrono::milliseconds Config::life() const { return parse_long_duration(token_life); }

Role Config::highest_role() const {
  for (const Role role : kStrongestFirst) {
    if (groups.contains(role) && !groups.at(role).empty()) return role;
  }
  fail(Cause::kInvalid, "nobody could sign in; name a group of operators, engineers or viewers");
}

std::optional<Role> Config::role_of(const std::vector<std::string>& its_groups) const {
  const auto applies = [&](const std::string& group) {
    return group == kEveryone || std::ranges::count(its_groups, group) > 0;
  };
  for (const Role role : kStrongestFirst) {
    if (groups.contains(role) && std::ranges::any_of(groups.at(role), applies)) return role;
  }
  return std::nullopt;
}

void Config::check() const {
  require_private(issuer, "the issuer");
  if (issuer.find_first_of("?#") != std::string::npos ||
      issuer.find("/.well-known/") != std::string::npos)
    fail(Cause::kInvalid, "give the issuer alone, with no query and nothing from /.well-known on");
  if (client_id.empty() || groups_claim.empty())
    fail(Cause::kInvalid, "the client's id and the groups' claim may not be empty");
  if (!scopes.empty() && (" " + scopes + " ").find(" openid ") == std::string::npos)
    fail(Cause::kInvalid, "the scopes must include openid, with spaces between them");
  if (life() < 1s || life() > 24h) fail(Cause::kInvalid, "a token's life is from 1s to 24h");
  std::ignore = highest_role();
}

std::string config_text(const Config& config) {
  std::ostringstream out;
  out << "# tickrec's sign-in, for gateways alone. Whoever has it can act as anyone who may sign "
         "in.\n"
      << "version = " << kVersion << "\n"
      << toml::table{{"trust_email", config.trusts_email}} << "\n";
  for (const Role role : kStrongestFirst) {
    toml::array list;
    if (config.groups.contains(role))
      list.insert(list.end(), config.groups.at(role).begin(), config.groups.at(role).end());
    out << toml::table{{key_of(role), list}} << "\n";
  }
  for (const auto& [key, text] : texts_of(config)) {
    if (!text->empty()) out << toml::table{{key, *text}} << "\n";
  }
  out << "# To sign everyone out for good: tickrec revoke "
      << protocol::printed_token_id(protocol::read_token(config.signer.token).token_id,
                                    config.authority)
      << "\n";
  return out.str();
}

Config read_config(const std::filesystem::path& file, const std::string& authority) try {
  Config config = parse(toml::parse(read_file(file)));
  config.check();
  const protocol::Caller trial{.name = "@", .role = config.highest_role()};
  std::ignore = protocol::verify_token(protocol::make_token(trial, config.signer), authority);
  return config;
} catch (const toml::parse_error& error) {
  fail(Cause::kInvalid, "{}:{}: this is not valid TOML in UTF-8", printable(file.native()),
       error.source().begin.line);
} catch (const Error& error) {
  fail(Cause::kInvalid, "{}: {}{}", printable(file.native()), error.what(),
       error.cause() == Cause::kDenied ? "; make the file again with 'tickrec provider'" : "");
}

void require_private(const std::string& url, std::string_view what) {
  const http::Origin origin = http::origin_of(url, what);
  if (origin.scheme != "https" && !origin.is_loopback())
    fail(Cause::kInvalid, "{} must start with https://", what);
}

}  // namespace tickrec::sign_in
