#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "os/credentials.hpp"
#include "os/network.hpp"

// Settings as a TOML file.
namespace tickrec::protocol {

// A value is given as it would be typed after a flag, and a list is joined with commas.
struct SettingLine {
  std::string key;
  std::string value;
  unsigned number;
};
// Throws kInvalid, with the line.
std::vector<SettingLine> read_settings_file(const std::filesystem::path& path);

// What one person or machine needs to join a cluster.
struct Membership {
  std::vector<os::Address> gateways;
  std::vector<os::Address> recorders;
  os::Credentials credentials;
  std::filesystem::path cache;  // Left out if empty.
};
std::string settings_text(const Membership& membership);

}  // namespace tickrec::protocol
