#pragma once

#include <chrono>
#include <filesystem>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "os/credentials.hpp"
#include "os/network.hpp"

namespace tickrec::protocol {

// A process's settings. The key `mark_share` is the flag --mark-share, the variable
// TICKREC_MARK_SHARE and a line of the settings file, and that is their order of precedence.
struct Settings {
  std::filesystem::path file;  // The settings file that was read; empty if there was none.

  std::vector<os::Address> gateways;
  std::vector<os::Address> recorders;  // A few: any one leads to all the others.
  os::Credentials credentials;
  std::filesystem::path login;  // What `tickrec login` keeps. It stands in for a token.
  std::string machine;          // The failure domain. The default is the same for all of a machine.
  std::string zone;
  unsigned copies = 3;

  os::Address listen;     // Empty: the role's default.
  os::Address advertise;  // How others reach `listen`. Empty: see advertised().
  os::Address http;       // A gateway's web page and API; another server's metrics and health.
  std::string web_url;    // Where people open the web page, with no slash at its end. May be empty.
  std::filesystem::path sign_in;  // A gateway's file from `tickrec provider`.
  std::filesystem::path data;     // A server's own folder.
  std::filesystem::path cache;    // Shared by a machine's uplinks and commands. Safe to delete.
  std::filesystem::path unsent;   // Where a machine's uplinks keep what they could not send.
  uint64_t budget_bytes = 10'000'000'000;
  double mark_share = 0.5;
  double start_share = 1;
  uint64_t idle_memory_bytes = 50'000'000;

  struct ColdStore {
    std::string place;  // Empty: there is none.
    std::string key;
    unsigned copies = 1;
  };
  ColdStore cold_store;
  ColdStore second_cold_store;
  std::chrono::milliseconds cold_after{};  // 0: no mark moves.
  std::string backup_store_key;
  std::string backup_secret;

  // The text of each key that was given, wherever that was, with its paths made absolute.
  std::map<std::string, std::string> given;

  // The address to give to others, for a server that is listening at `bound`.
  os::Address advertised(const os::Address& bound) const;
};

struct SettingHelp {
  std::string_view key;
  std::string_view help;
  bool is_for_servers = false;  // Or rooms. No other command reads it.
};
std::span<const SettingHelp> setting_keys();
// "--mark-share" for "mark_share".
std::string setting_flag(std::string_view key);

// Whether a flag or a variable sets it, and not just a file.
bool is_given(const std::map<std::string, std::string>& flags, const std::string& key);

// `flags` maps keys to their text, and `config` to the settings file. Without that or
// TICKREC_CONFIG, it is ~/.config/tickrec/tickrec.toml. The file of the cluster that `tickrec up`
// starts by default stands in only if that names no cluster. Also sets the log level. Throws
// kInvalid, naming the key and where it came from.
Settings load_settings(const std::map<std::string, std::string>& flags = {});
// The settings that had this `given`, whatever the files and TICKREC_ variables say now.
Settings restore_settings(const std::map<std::string, std::string>& given);

// The one that load_settings() reads if no flag names one. Empty if there is none.
std::filesystem::path default_settings_file();
// The same, but never that of `tickrec up`, and whether or not it exists.
std::filesystem::path own_settings_file(const std::map<std::string, std::string>& flags);
// Where `tickrec up` keeps a cluster unless it is told otherwise.
std::filesystem::path default_cluster_folder();

}  // namespace tickrec::protocol
