#include "protocol/settings_file.hpp"

#include <sstream>

#include <toml++/toml.h>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/text.hpp"
#include "protocol/access.hpp"

namespace tickrec::protocol {
namespace {

std::string as_typed(const toml::node& node) {
  if (const auto* text = node.as_string()) return text->get();
  if (const auto* list = node.as_array()) {
    std::string joined;
    for (const toml::node& item : *list) joined += as_typed(item) + ",";
    return joined;
  }
  return (std::ostringstream() << toml::node_view(node)).str();
}

}  // namespace

std::vector<SettingLine> read_settings_file(const std::filesystem::path& path) {
  return parse_settings(read_file(path), path.native());
}

std::vector<SettingLine> parse_settings(std::string_view text, std::string_view origin) {
  std::vector<SettingLine> lines;
  try {
    for (const auto& [key, node] : toml::parse(text)) {
      lines.push_back(
          {std::string(key.str()), as_typed(node), node.source().begin.line, node.is_array()});
    }
  } catch (const toml::parse_error& error) {
    fail(Cause::kInvalid, "{}:{}: this is not valid TOML in UTF-8: {}", printable(origin),
         error.source().begin.line, printable(error.description()));
  }
  return lines;
}

std::string settings_text(const Membership& membership) {
  std::ostringstream out;
  out << "# tickrec settings. The token is a secret.\n";
  const auto add_list = [&](const char* key, const std::vector<os::Address>& addresses) {
    toml::array list;
    list.insert(list.end(), addresses.begin(), addresses.end());
    if (!list.empty()) out << toml::table{{key, list}} << "\n";
  };
  const auto add = [&](const char* key, const std::string& text) {
    if (!text.empty()) out << toml::table{{key, text}} << "\n";
  };
  add_list("gateways", membership.gateways);
  add_list("recorders", membership.recorders);
  std::vector<std::string> revoked = membership.credentials.revoked_certificates;
  for (std::string& digest : revoked) digest = to_hex(digest);
  add_list("revoked_certificates", revoked);
  if (membership.copies != Settings().copies) out << "copies = " << membership.copies << "\n";
  for (const auto& [key, text] : membership.more) add(key.c_str(), text);
  add("token", membership.credentials.token);
  add("authority", membership.credentials.authority);
  add("certificate", membership.credentials.certificate);
  add("private_key", membership.credentials.private_key);
  if (const std::string& token = membership.credentials.token; !token.empty()) {
    out << "# To end it early: tickrec revoke "
        << printed_token_id(read_token(token).token_id, membership.credentials.authority) << "\n";
  }
  return out.str();
}

}  // namespace tickrec::protocol
