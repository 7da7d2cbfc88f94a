#include "cli/local_cluster/layout.hpp"

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <charconv>
#include <ranges>

#include "base/fd.hpp"
#include "base/files.hpp"
#include "base/text.hpp"
#include "protocol/authority.hpp"
#include "protocol/settings_file.hpp"
#include "recorder/disk/budget.hpp"

namespace tickrec::local_cluster {
namespace {

constexpr unsigned kGateways = 3;
constexpr unsigned kWorkers = 1;
constexpr unsigned kUsualRecorders = 5;
constexpr unsigned kMostRecorders = 64;
constexpr unsigned kLowestPort = 7400;
constexpr unsigned kHighestPort = 16000;
constexpr std::string_view kLoopback = "127.0.0.1:";

bool is_free(unsigned port) {
  const Fd socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a socket");
  const int on = 1;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  return ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

// A free port stays free until its server has started, so two clusters could choose the same. The
// claim is a socket's name, which lasts until this process ends.
bool claim(unsigned port) {
  static std::vector<Fd> claims;
  Fd socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a socket");
  sockaddr_un address{AF_UNIX};
  fmt::format_to(&address.sun_path[1], "tickrec-up-port-{}", port);
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    return errno != EADDRINUSE;
  claims.push_back(std::move(socket));
  return true;
}

// That of the first gateway, when the folder was last started.
std::optional<unsigned> last_first_port(const std::filesystem::path& server_settings) {
  if (!exists(server_settings)) return std::nullopt;
  for (const protocol::SettingLine& line : protocol::read_settings_file(server_settings)) {
    if (line.key != "gateways" || !line.value.starts_with(kLoopback)) continue;
    uint16_t port = 0;
    std::from_chars(line.value.data() + kLoopback.size(), std::to_address(line.value.end()), port);
    if (port != 0) return port;
  }
  return std::nullopt;
}

// Running rooms go on calling the last ports, and would take a copy of the folder for this one.
unsigned choose_first_port(std::optional<uint64_t> asked, std::optional<unsigned> last,
                           unsigned needed) {
  const unsigned highest = UINT16_MAX + 1 - needed;
  if (asked) {
    if (*asked < 1 || *asked > highest)
      fail(Cause::kInvalid, "--port must be from 1 to {}", highest);
    return *asked;
  }
  if (last && *last <= highest &&
      std::ranges::all_of(std::views::iota(*last, *last + needed), is_free))
    return *last;
  for (unsigned first = kLowestPort, port = first; port < kHighestPort; ++port) {
    // Another claim may have ended, with its server listening, since the first look.
    if (!is_free(port) || !claim(port) || !is_free(port)) first = port + 1;
    if (port + 1 - first == needed) return first;
  }
  fail(Cause::kSystem, "found no {} free ports in a row; choose some with --port", needed);
}

std::string name_of(std::string_view role, unsigned number) {
  return fmt::format("{}-{}", role, number);
}

unsigned choose_size(const std::filesystem::path& folder, std::optional<uint64_t> asked) {
  unsigned had = kMostRecorders;
  while (had > 0 && !exists(folder / name_of("recorder", had))) --had;
  if (!asked) return had > 0 ? had : kUsualRecorders;
  if (*asked < 1 || *asked > kMostRecorders) {
    fail(Cause::kInvalid, "--size must be from 1 to {}", kMostRecorders);
  }
  if (*asked < had) {
    fail(
        Cause::kRefused,
        "this cluster has {0} recorders, and marks may be on any. To do without one, start it, run "
        "'tickrec drain {1}', stop it and delete {2}",
        had, name_of("recorder", had), printable((folder / name_of("recorder", had)).native()));
  }
  return *asked;
}

// All but those that each start makes anew.
Flags lines_to_keep(const std::filesystem::path& file) {
  Flags lines;
  if (!exists(file)) return lines;
  for (const protocol::SettingLine& line : protocol::read_settings_file(file))
    lines[line.key] = line.value;
  for (const char* key :
       {"gateways", "recorders", "copies", "token", "authority", "certificate", "private_key"})
    lines.erase(key);
  return lines;
}

}  // namespace

Layout::Layout(std::filesystem::path folder, std::optional<uint64_t> first_port,
               std::optional<uint64_t> size)
    : folder_(std::move(folder)) {
  const unsigned recorders = choose_size(folder_, size);
  unsigned port = choose_first_port(first_port, last_first_port(server_settings()),
                                    2 * (kGateways + recorders + kWorkers));
  const auto next_address = [&] { return fmt::format("{}{}", kLoopback, port++); };
  const auto add = [&](const char* role, unsigned count) {
    for (unsigned number = 1; number <= count; ++number) {
      members_.push_back({role, name_of(role, number), next_address(), next_address()});
    }
  };
  add("gateway", kGateways);
  add("recorder", recorders);
  add("worker", kWorkers);
}

std::vector<os::Address> Layout::addresses(std::string_view role) const {
  std::vector<os::Address> found;
  for (const Member& member : members_) {
    if (member.role == role) found.push_back(member.listen);
  }
  return found;
}

void Layout::write_settings(os::Host& host, Flags flags) const {
  const bool has_others = exists(folder_ / "operator.toml") ||
                          (exists(server_settings()) && !exists(folder_ / name_of("recorder", 1)));
  if (has_others && !exists(user_settings())) {
    fail(Cause::kRefused,
         "{} has the settings that 'tickrec init' made for another cluster; choose another --dir",
         printable(folder_.native()));
  }
  const auto load = [&](const std::filesystem::path& file) {
    flags["config"] = exists(file) ? file : "";
    return protocol::load_settings(flags);
  };
  protocol::Settings settings = load(server_settings());
  if (exists(user_settings()) && exists(last_start())) {
    const protocol::Settings user = load(user_settings());
    const protocol::Settings last = load(last_start());
    if (user.budget_bytes != last.budget_bytes) settings.budget_bytes = user.budget_bytes;
    if (user.mark_share != last.mark_share) settings.mark_share = user.mark_share;
    if (user.copies != last.copies) settings.copies = user.copies;
  }
  recorder::Budget::check(settings.budget_bytes);
  const Flags storage{{"budget", std::to_string(settings.budget_bytes)},
                      {"mark_share", fmt::to_string(settings.mark_share)}};
  if (const size_t size = addresses("recorder").size(); size < settings.copies) {
    fail(Cause::kInvalid, "a mark needs {} recorders; raise --size, or give --copies {}",
         settings.copies, size);
  }

  using protocol::Authority;
  const Authority authority =
      Authority::exists_in(folder_) ? Authority::open(folder_) : Authority::create(folder_);
  const auto write = [&](const auto& file, const std::string& name, protocol::Role role) {
    Flags more = storage;
    more.merge(lines_to_keep(file));
    more.try_emplace("cache", "cache");
    const protocol::Membership member{
        addresses("gateway"), addresses("recorder"),
        authority.issue(host, name, role, protocol::kMachineTokenLife), settings.copies, more};
    write_file(file, protocol::settings_text(member), 0600);
  };
  const char* const user = std::getenv("USER");
  write(user_settings(), user != nullptr ? user : "operator", protocol::Role::kOperator);
  write(server_settings(), "server", protocol::Role::kServer);
  write_file(last_start(), protocol::settings_text({.copies = settings.copies, .more = storage}),
             0600);
}

}  // namespace tickrec::local_cluster
