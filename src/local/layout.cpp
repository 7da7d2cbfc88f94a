#include "local/layout.hpp"

#include <netinet/in.h>
#include <sys/socket.h>

#include "base/fd.hpp"
#include "base/files.hpp"
#include "protocol/authority.hpp"
#include "protocol/settings_file.hpp"

namespace tickrec::local {
namespace {

constexpr unsigned kGateways = 3;
constexpr unsigned kWorkers = 1;
constexpr unsigned kLowestPort = 7400;
constexpr unsigned kHighestPort = 16000;
constexpr std::chrono::days kTokenLife(730);

bool is_free(unsigned port) {
  const Fd socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a socket");
  const int on = 1;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  return ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

}  // namespace

Layout::Layout(std::filesystem::path folder, unsigned first_port, unsigned recorders)
    : folder_(std::move(folder)) {
  unsigned port = first_port;
  const auto next_address = [&] { return fmt::format("127.0.0.1:{}", port++); };
  const auto add = [&](const char* role, unsigned count) {
    for (unsigned number = 1; number <= count; ++number) {
      members_.push_back(
          {role, fmt::format("{}-{}", role, number), next_address(), next_address()});
    }
  };
  add("gateway", kGateways);
  add("recorder", recorders);
  add("worker", kWorkers);
}

unsigned Layout::find_ports(unsigned recorders) {
  const unsigned needed = 2 * (kGateways + recorders + kWorkers);
  for (unsigned first = kLowestPort, port = first; port < kHighestPort; ++port) {
    if (!is_free(port)) first = port + 1;
    if (port + 1 - first == needed) return first;
  }
  fail(Cause::kSystem, "found no {} free ports in a row; choose some with --port", needed);
}

std::vector<os::Address> Layout::addresses(std::string_view role) const {
  std::vector<os::Address> found;
  for (const Member& member : members_) {
    if (member.role == role) found.push_back(member.listen);
  }
  return found;
}

void Layout::write_settings(os::Host& host) const {
  using protocol::Authority;
  const Authority authority =
      Authority::exists_in(folder_) ? Authority::open(folder_) : Authority::create(folder_);
  const auto write = [&](const auto& file, const std::string& name, protocol::Role role) {
    const protocol::Membership member{addresses("gateway"), addresses("recorder"),
                                      authority.issue(host, name, role, kTokenLife), "cache"};
    write_file(file, protocol::settings_text(member), 0600);
  };
  const char* const user = std::getenv("USER");
  write(server_settings(), "server", protocol::Role::kServer);
  write(user_settings(), user != nullptr ? user : "operator", protocol::Role::kOperator);
}

}  // namespace tickrec::local
