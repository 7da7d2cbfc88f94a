#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "protocol/settings.hpp"

// Settings as a TOML file.
namespace tickrec::protocol {

// A value is given as it would be typed after a flag, and a list is joined with commas.
struct SettingLine {
  std::string key;
  std::string value;
  unsigned number;
  bool is_list = false;
};
// Throws kInvalid, with the line.
std::vector<SettingLine> read_settings_file(const std::filesystem::path& path);
std::vector<SettingLine> parse_settings(std::string_view text, std::string_view origin);

// What one person or machine needs to join a cluster.
struct Membership {
  std::vector<os::Address> gateways;
  std::vector<os::Address> recorders;
  os::Credentials credentials;
  unsigned copies = Settings().copies;
  std::map<std::string, std::string> more;  // Other settings, by key.
};
std::string settings_text(const Membership& membership);

}  // namespace tickrec::protocol
