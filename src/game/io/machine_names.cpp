#include "game/io/machine_names.hpp"

#include <fmt/format.h>
#include <grp.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>
#include <pwd.h>

#include <memory>

namespace tickrec::game {
namespace {

using Result = MachineFiles::Result;

// Each field of an answer ends with a zero.
void add_fields(Result& result, const auto&... fields) {
  ((result.bytes += fmt::format("{}", fields) + '\0'), ...);
}

std::string last_word(std::string_view subject) {
  return std::string(subject.substr(subject.find(' ') + 1));
}

// Empty if it has none.
std::string name_of(const sockaddr* address, int flags) {
  std::array<char, NI_MAXHOST> text{};
  if (address != nullptr)
    getnameinfo(address, sizeof(sockaddr_in6), text.data(), text.size(), nullptr, 0, flags);
  return {text.data(), std::strcspn(text.data(), "%")};
}

}  // namespace

Result look_up_host(std::string_view subject) {
  const bool is_service = subject.starts_with("service ");
  const bool is_reverse = subject.starts_with("address ");
  const addrinfo hints{.ai_flags = is_service   ? 0
                                   : is_reverse ? AI_NUMERICHOST
                                                : AI_CANONNAME,
                       .ai_socktype = is_service ? 0 : SOCK_STREAM};
  const std::string name = last_word(subject);
  addrinfo* first = nullptr;
  const int failure = is_service ? getaddrinfo(nullptr, name.c_str(), &hints, &first)
                                 : getaddrinfo(name.c_str(), nullptr, &hints, &first);
  if (failure != 0) return {failure == EAI_AGAIN ? ETIMEDOUT : ENOENT};
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(first, freeaddrinfo);
  Result result;
  if (is_service) {
    add_fields(result, ntohs(reinterpret_cast<const sockaddr_in*>(first->ai_addr)->sin_port));
  } else if (is_reverse) {
    add_fields(result, name_of(first->ai_addr, NI_NAMEREQD));
  } else {
    add_fields(result, first->ai_canonname != nullptr ? first->ai_canonname : name);
    for (const addrinfo* next = first; next != nullptr; next = next->ai_next)
      add_fields(result, name_of(next->ai_addr, NI_NUMERICHOST));
  }
  return result;
}

Result look_up_account(std::string_view subject) {
  const std::string name = last_word(subject);
  const auto number = static_cast<uint32_t>(std::strtoul(name.c_str(), nullptr, 10));
  std::vector<char> texts(1 << 16);
  passwd user{}, *found_user = nullptr;
  group team{}, *found_team = nullptr;
  if (subject.starts_with("uid "))
    getpwuid_r(number, &user, texts.data(), texts.size(), &found_user);
  if (subject.starts_with("gid "))
    getgrgid_r(number, &team, texts.data(), texts.size(), &found_team);
  if (subject.starts_with("user "))
    getpwnam_r(name.c_str(), &user, texts.data(), texts.size(), &found_user);
  if (subject.starts_with("group "))
    getgrnam_r(name.c_str(), &team, texts.data(), texts.size(), &found_team);
  Result result;
  if (found_user != nullptr) {
    add_fields(result, user.pw_name, user.pw_uid, user.pw_gid, user.pw_gecos, user.pw_dir,
               user.pw_shell);
  }
  if (found_team != nullptr) add_fields(result, team.gr_name, team.gr_gid);
  return result.bytes.empty() ? Result{ENOENT} : result;
}

Result list_interfaces() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return {errno};
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, freeifaddrs);
  Result result;
  for (const ifaddrs* next = first; next != nullptr; next = next->ifa_next) {
    const int family = next->ifa_addr != nullptr ? next->ifa_addr->sa_family : AF_UNSPEC;
    if (family != AF_INET && family != AF_INET6) continue;
    add_fields(result, next->ifa_name, if_nametoindex(next->ifa_name), next->ifa_flags,
               name_of(next->ifa_addr, NI_NUMERICHOST), name_of(next->ifa_netmask, NI_NUMERICHOST),
               name_of(next->ifa_broadaddr, NI_NUMERICHOST));
  }
  return result;
}

}  // namespace tickrec::game
