#include "protocol/settings.hpp"

#include <pwd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <climits>

#include "base/files.hpp"
#include "base/ids.hpp"
#include "base/limits.hpp"
#include "base/log.hpp"
#include "base/text.hpp"
#include "format/object.hpp"
#include "http/client/url.hpp"
#include "os/address.hpp"
#include "protocol/settings_file.hpp"

namespace tickrec::protocol {
namespace {

namespace fs = std::filesystem;
using Text = const std::string&;

os::Address address(Text text) { return os::join_address(os::split_address(text)); }

Bytes certificate_digest(Text text) {
  if (text.size() != 2 * ObjectId::kSize)
    fail(Cause::kInvalid, "'{}' does not have {} hex digits", printable(text), 2 * ObjectId::kSize);
  return from_hex(text);
}

std::vector<std::string> list_of(Text text, std::string (*parse)(Text)) {
  std::vector<std::string> list;
  boost::split(list, text, boost::is_any_of(", \t\r\n"));
  std::erase(list, "");
  std::ranges::transform(list, list.begin(), parse);
  return list;
}

std::vector<os::Address> addresses(Text text) { return list_of(text, address); }

std::string name_from(Text text) {
  check_text("a name", text, limits::kNameBytes);
  return text;
}

// A template's unset variable leaves an empty text. Recorders with no name would each count as a
// machine, and a room with no unsent folder would keep nothing.
std::string not_empty(Text text) {
  if (text.empty()) fail(Cause::kInvalid, "it is empty; leave it out for the default");
  return text;
}

std::string page_from(Text text) {
  if (text.empty()) return text;
  std::ignore = http::origin_of(text, "it");
  if (text.find_first_of("?#@|") != std::string::npos)
    fail(Cause::kInvalid, "it may have only a host, a port and a path");
  return boost::trim_right_copy_if(text, boost::is_any_of("/"));
}

fs::path folder_from(Text text) {
  for (const fs::path& part : fs::path(text)) {
    if (part == "~" || part.native().starts_with('$'))
      fail(Cause::kInvalid, "no shell expands the '{}' in it; write the path out",
           printable(part.native()));
  }
  return text;
}

template <typename Number>
Number number(Text text, Number least, Number most) {
  Number value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error == std::errc() && *end == '\0' && value >= least && value <= most) return value;
  fail(Cause::kInvalid, "'{}' is not a {}number from {} to {}", printable(text),
       std::is_integral_v<Number> ? "whole " : "", least, most);
}

void set_log_level(Text text) {
  constexpr std::array kLevels{"debug", "info", "warning", "error", "off"};
  const auto* const level = std::ranges::find(kLevels, boost::to_lower_copy(text));
  if (level == kLevels.end()) {
    fail(Cause::kInvalid, "'{}' is not one of {}", printable(text), fmt::join(kLevels, ", "));
  }
  log::set_level(static_cast<log::Level>(level - kLevels.begin()));
}

enum class Form : uint8_t {
  kText,
  kList,
  kPath,  // In a file, it is relative to that file.
};

struct Key {
  SettingHelp about;
  void (*set)(Settings&, Text);
  Form form = Form::kText;
};
constexpr bool kServers = true;

// clang-format off
const std::array<Key, 33> kKeys{{
    {{"gateways", "HOST:PORT of one or more gateways"},
     [](Settings& s, Text t) { s.gateways = addresses(t); }, Form::kList},
    {{"recorders", "HOST:PORT of a few recorders, through which marks and the rest are found"},
     [](Settings& s, Text t) { s.recorders = addresses(t); }, Form::kList},
    {{"token", "Who this is, from 'tickrec token'"},
     [](Settings& s, Text t) { s.credentials.token = t; }},
    {{"login", "The file in which 'tickrec login' keeps a token, if none is given"},
     [](Settings& s, Text t) { s.login = folder_from(t); }, Form::kPath},
    {{"authority", "The cluster's certificate (PEM)"},
     [](Settings& s, Text t) { s.credentials.authority = t; }},
    {{"certificate", "A server's certificate (PEM)", kServers},
     [](Settings& s, Text t) { s.credentials.certificate = t; }},
    {{"private_key", "A server's key (PEM)", kServers},
     [](Settings& s, Text t) { s.credentials.private_key = t; }},
    {{"revoked_certificates", "Servers' certificates not to trust, as 'tickrec revoke' prints them"},
     [](Settings& s, Text t) { s.credentials.revoked_certificates = list_of(t, certificate_digest); }, Form::kList},
    {{"machine", "This failure domain's name (default: from the host name and machine id)",
      kServers},
     [](Settings& s, Text t) { s.machine = name_from(not_empty(t)); }},
    {{"zone", "A rack or site; a mark's copies span zones", kServers},
     [](Settings& s, Text t) { s.zone = name_from(t); }},
    {{"copies", "Machines that hold each mark (default: 3)"},
     [](Settings& s, Text t) { s.copies = number(t, 1U, 9U); }},
    {{"listen", "HOST:PORT at which a server takes calls", kServers},
     [](Settings& s, Text t) { s.listen = address(t); }},
    {{"advertise", "HOST:PORT at which others reach it", kServers},
     [](Settings& s, Text t) { s.advertise = address(t); }},
    {{"http", "HOST:PORT of a server's web page, API, metrics and health", kServers},
     [](Settings& s, Text t) { s.http = address(t); }},
    {{"web_url", "Where people open the web page, for links (default: at each gateway)", kServers},
     [](Settings& s, Text t) { s.web_url = page_from(t); }},
    {{"sign_in", "A gateway's file from 'tickrec provider'", kServers},
     [](Settings& s, Text t) { s.sign_in = folder_from(t); }, Form::kPath},
    {{"data", "A server's own folder", kServers},
     [](Settings& s, Text t) { s.data = folder_from(not_empty(t)); }, Form::kPath},
    {{"cache", "A folder for what can be fetched again"},
     [](Settings& s, Text t) { s.cache = folder_from(t); }, Form::kPath},
    {{"unsent", "A folder for what ended rooms could not send yet", kServers},
     [](Settings& s, Text t) { s.unsent = folder_from(not_empty(t)); }, Form::kPath},
    {{"budget", "Most disk that a recorder uses, such as 500GB (default: 10GB)", kServers},
     [](Settings& s, Text t) { s.budget_bytes = parse_size(t); }},
    {{"mark_share", "Part of the budget that marks may fill (default: 0.5)", kServers},
     [](Settings& s, Text t) { s.mark_share = number(t, 0.0, 1.0); }},
    {{"start_share", "Part of the unused share for marked sessions' starts (default: 1)", kServers},
     [](Settings& s, Text t) { s.start_share = number(t, 0.0, 1.0); }},
    {{"idle_memory", "A recorder's memory for sessions that have ended (default: 50MB)", kServers},
     [](Settings& s, Text t) { s.idle_memory_bytes = parse_size(t); }},
    {{"cold_after", "Age at which marks move to the cold stores, such as 30d (default: never)", kServers},
     [](Settings& s, Text t) { s.cold_after = parse_long_duration(t); }},
    {{"cold_store", "s3://BUCKET/FOLDER or a shared folder, for old marks", kServers},
     [](Settings& s, Text t) { s.cold_store.place = name_from(t); }},
    {{"cold_store_key", "Its ID:SECRET (default: from the AWS_ variables)", kServers},
     [](Settings& s, Text t) { s.cold_store.key = t; }},
    {{"cold_store_copies", "What it counts as: 2 if it is replicated, 0 to leave it (default: 1)", kServers},
     [](Settings& s, Text t) { s.cold_store.copies = number(t, 0U, 2U); }},
    {{"second_cold_store", "Another, so that no recorder need keep old marks' bytes", kServers},
     [](Settings& s, Text t) { s.second_cold_store.place = name_from(t); }},
    {{"second_cold_store_key", "As for the first", kServers},
     [](Settings& s, Text t) { s.second_cold_store.key = t; }},
    {{"second_cold_store_copies", "As for the first", kServers},
     [](Settings& s, Text t) { s.second_cold_store.copies = number(t, 0U, 2U); }},
    {{"backup_store_key", "ID:SECRET of a backup's bucket (default: from the AWS_ variables)"},
     [](Settings& s, Text t) { s.backup_store_key = t; }},
    {{"backup_secret", "What a backup in a bucket is encrypted with"},
     [](Settings& s, Text t) { s.backup_secret = t; }},
    {{"log_level", "debug, info, warning, error or off (default: info)"},
     [](Settings& /*s*/, Text t) { set_log_level(t); }},
}};
// clang-format on

std::string variable(const std::string& name) {
  const char* const value = std::getenv(name.c_str());
  return value != nullptr ? value : "";
}

// A service may have no HOME. Its folders must not then depend on where it was started.
fs::path home() {
  if (std::string named = variable("HOME"); !named.empty()) return named;
  const passwd* const user = getpwuid(geteuid());
  return user != nullptr ? user->pw_dir : "/";
}

std::string variable_for(const std::string& key) { return "TICKREC_" + boost::to_upper_copy(key); }

fs::path user_folder(const std::string& xdg_variable, const fs::path& under_home) {
  const fs::path chosen = variable(xdg_variable);
  return (chosen.empty() ? home() / under_home : chosen) / "tickrec";
}

std::string host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  ::gethostname(name.data(), name.size() - 1);
  return name.data();
}

// Machines made from one image share a machine id, and careless ones share a host name.
std::string default_machine() {
  const fs::path id_file = "/etc/machine-id";
  const Bytes id = fs::exists(id_file) ? read_file(id_file) : "";
  return host_name() + "-" + format::object_id(id).hex().substr(0, 4);
}

bool names_a_cluster(const fs::path& file) {
  return std::ranges::any_of(read_settings_file(file), [](const SettingLine& line) {
    return boost::iequals(line.key, "gateways") || boost::iequals(line.key, "recorders") ||
           boost::iequals(line.key, "token");
  });
}

fs::path choose_file(const std::map<std::string, std::string>& flags) {
  fs::path own = own_settings_file(flags);
  if (is_given(flags, "config")) return own;
  fs::path local = default_cluster_folder() / "tickrec.toml";
  std::error_code ignored;
  const bool has_own = fs::exists(own, ignored);
  if (fs::exists(local, ignored) && !(has_own && names_a_cluster(own))) return local;
  return has_own ? own : "";
}

void set_key(Settings& settings, const Key& key, Text text, Text origin) {
  try {
    const std::string value = boost::trim_copy(text);
    key.set(settings, value);
    const bool is_path = key.form == Form::kPath && !value.empty();
    settings.given[std::string(key.about.key)] = is_path ? fs::absolute(value).native() : value;
  } catch (const Error& error) {
    fail(Cause::kInvalid, "{}: {}", origin, error.what());
  }
}

Settings defaults() {
  Settings settings{.machine = default_machine(),
                    .cache = user_folder("XDG_CACHE_HOME", ".cache"),
                    .unsent = default_cluster_folder().concat("-unsent")};
  settings.credentials.revocations_folder = default_cluster_folder().concat("-revoked");
  return settings;
}

void set_from_file(Settings& settings) {
  for (const SettingLine& line : read_settings_file(settings.file)) {
    const std::string origin = fmt::format("{}:{}: setting '{}'", printable(settings.file.native()),
                                           line.number, printable(line.key));
    const auto* const key = std::ranges::find_if(kKeys, [&](const Key& candidate) {
      return boost::iequals(candidate.about.key, boost::replace_all_copy(line.key, "-", "_"));
    });
    if (key == kKeys.end()) {
      fail(Cause::kInvalid, "{} is unknown; 'tickrec --help' lists the settings", origin);
    }
    if (line.is_list && key->form != Form::kList)
      fail(Cause::kInvalid, "{} takes one value, not a list", origin);
    const bool is_path = key->form == Form::kPath && !line.value.empty();
    const fs::path folder = is_path ? settings.file.parent_path() : "";
    set_key(settings, *key, folder / line.value, origin);
  }
}

}  // namespace

std::string setting_flag(std::string_view key) {
  return "--" + boost::replace_all_copy(std::string(key), "_", "-");
}

std::span<const SettingHelp> setting_keys() {
  static const auto all = [] {
    std::array<SettingHelp, std::tuple_size_v<decltype(kKeys)>> help;
    std::ranges::transform(kKeys, help.begin(), &Key::about);
    return help;
  }();
  return all;
}

bool is_given(const std::map<std::string, std::string>& flags, const std::string& key) {
  return flags.contains(key) || !variable(variable_for(key)).empty();
}

Settings load_settings(const std::map<std::string, std::string>& flags) {
  Settings settings = defaults();
  settings.file = choose_file(flags);
  if (!settings.file.empty()) {
    settings.file = fs::absolute(settings.file);
    set_from_file(settings);
  }
  for (const Key& key : kKeys) {
    const std::string name(key.about.key);
    const std::string variable_name = variable_for(name);
    if (flags.contains(name)) {
      set_key(settings, key, flags.at(name), setting_flag(name));
    } else if (const std::string text = variable(variable_name); !text.empty()) {
      set_key(settings, key, text, variable_name);
    }
  }
  return settings;
}

Settings restore_settings(const std::map<std::string, std::string>& given) {
  Settings settings = defaults();
  for (const Key& key : kKeys) {
    const std::string name(key.about.key);
    if (given.contains(name)) set_key(settings, key, given.at(name), name);
  }
  return settings;
}

fs::path own_settings_file(const std::map<std::string, std::string>& flags) {
  if (flags.contains("config")) return flags.at("config");
  if (std::string named = variable("TICKREC_CONFIG"); !named.empty()) return named;
  return user_folder("XDG_CONFIG_HOME", ".config") / "tickrec.toml";
}

fs::path default_settings_file() { return choose_file({}); }

fs::path default_cluster_folder() { return user_folder("XDG_STATE_HOME", ".local/state"); }

os::Address Settings::advertised(const os::Address& bound) const {
  if (!advertise.empty()) return advertise;
  os::HostAndPort parts = os::split_address(bound);
  if (parts.host == "0.0.0.0" || parts.host == "::") parts.host = host_name();
  return os::join_address(parts);
}

}  // namespace tickrec::protocol
