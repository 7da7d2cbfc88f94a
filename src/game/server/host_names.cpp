// getaddrinfo() and its kin. Numbers are worked out here, and names are readings.
#include <netdb.h>

#include <cstdlib>

#include "game/server/address_texts.hpp"
#include "game/server/lasting.hpp"
#include "game/server/machine_answers.hpp"
#include "game/server/socket.hpp"

namespace tickrec::ingame {
namespace {

struct HostAddresses {
  int failure = 0;  // As getaddrinfo() gives it.
  std::string name;
  std::vector<wire::Address> addresses;
};

// What gethostbyname() points to.
struct HostEntry {
  HostAddresses host;
  std::vector<char*> addresses;
  char* no_alias = nullptr;
  hostent entry{};
};

Lasting<HostEntry> last_host_entry;
thread_local int host_error = 0;

// Negative if it is no port.
int port_of(const char* service, int flags) {
  if (service == nullptr) return 0;
  char* end = nullptr;
  const auto number = static_cast<uint16_t>(std::strtoul(service, &end, 10));
  if (*end == '\0') return number;
  if ((flags & AI_NUMERICSERV) != 0) return EAI_NONAME;
  const Fields found = ask_fields(Fact::kHost, std::string("service ") + service);
  return found.texts.empty() ? EAI_SERVICE : std::atoi(found.texts.front().c_str());
}

// The first is the canonical name, and the rest are numbers.
Fields texts_of(const char* name, int flags) {
  if (name == nullptr && (flags & AI_PASSIVE) != 0) return {0, {"", "0.0.0.0", "::"}};
  if (name == nullptr) return {0, {"", "::1", "127.0.0.1"}};
  if (parse_address(name).size > 0) return {0, {name, name}};
  if ((flags & AI_NUMERICHOST) != 0) return {ENOENT};
  return ask_fields(Fact::kHost, std::string("host ") + name);
}

HostAddresses find_host(const char* name, uint16_t port, int family, int flags) {
  const Fields found = texts_of(name, flags);
  if (found.texts.empty()) return {found.error == ETIMEDOUT ? EAI_AGAIN : EAI_NONAME};
  HostAddresses host{.name = found.texts.front()};
  const auto add_all = [&](const char* prefix) {
    for (const std::string& text : std::span(found.texts).subspan(1)) {
      const wire::Address address = parse_address(prefix + host_text_of(parse_address(text)), port);
      if (address.size > 0 && (family == AF_UNSPEC || address.get()->sa_family == family))
        host.addresses.push_back(address);
    }
  };
  add_all("");
  if (family == AF_INET6 && (flags & AI_V4MAPPED) != 0 &&
      (host.addresses.empty() || (flags & AI_ALL) != 0))
    add_all("::ffff:");
  if (host.addresses.empty())
    host.failure = parse_address(host.name).size > 0 ? EAI_ADDRFAMILY : EAI_NONAME;
  return host;
}

// Empty if it has none.
std::string name_of(const wire::Address& address) {
  const Fields found = ask_fields(Fact::kHost, "address " + host_text_of(address));
  return found.texts.empty() ? "" : found.texts.front();
}

addrinfo* make_entry(const wire::Address& address, int flags, int type, int protocol) {
  auto* const entry = static_cast<addrinfo*>(std::calloc(1, sizeof(addrinfo) + address.size));
  entry->ai_flags = flags;
  entry->ai_family = address.get()->sa_family;
  entry->ai_socktype = type;
  entry->ai_protocol = protocol;
  entry->ai_addrlen = address.size;
  entry->ai_addr = static_cast<sockaddr*>(std::memcpy(entry + 1, address.get(), address.size));
  return entry;
}

hostent* entry_for(HostAddresses host) {
  if (host.failure != 0)
    return host_error = host.failure == EAI_AGAIN ? TRY_AGAIN : HOST_NOT_FOUND, nullptr;
  HostEntry& kept = *last_host_entry = {std::move(host)};
  for (const wire::Address& address : kept.host.addresses)
    kept.addresses.push_back(const_cast<char*>(host_bytes_of(address).data()));
  kept.addresses.push_back(nullptr);
  const wire::Address& first = kept.host.addresses.front();
  kept.entry = {kept.host.name.data(), &kept.no_alias, first.get()->sa_family,
                static_cast<int>(host_bytes_of(first).size()), kept.addresses.data()};
  return &kept.entry;
}

// Only its first address is copied.
int copy_entry(const hostent* found, hostent& entry, std::span<char> buffer, hostent*& result,
               int& error) {
  struct Copy {
    std::array<char*, 2> addresses;
    std::array<char, sizeof(in6_addr)> bytes;
    std::array<char, 256> name;
  };
  result = nullptr;
  error = found != nullptr ? 0 : host_error;
  if (found == nullptr) return 0;
  void* place = buffer.data();
  size_t room = buffer.size();
  if (std::align(alignof(Copy), sizeof(Copy), place, room) == nullptr) return ERANGE;
  Copy& copy = *new (place) Copy();
  std::memcpy(copy.addresses[0] = copy.bytes.data(), found->h_addr, found->h_length);
  std::string_view(found->h_name).copy(copy.name.data(), copy.name.size() - 1);
  result = &(entry = {copy.name.data(), &copy.addresses[1], found->h_addrtype, found->h_length,
                      copy.addresses.data()});
  return 0;
}

bool give_text(const std::string& text, char* to, size_t room) {
  if (text.size() < room) std::memcpy(to, text.c_str(), text.size() + 1);
  return text.size() < room;
}

}  // namespace

extern "C" {

int __wrap_getaddrinfo(const char* name, const char* service, const addrinfo* given,
                       addrinfo** list) {
  const addrinfo hints = given != nullptr ? *given : addrinfo{};
  if (name == nullptr && service == nullptr) return EAI_NONAME;
  if (hints.ai_family != AF_UNSPEC && hints.ai_family != AF_INET && hints.ai_family != AF_INET6)
    return EAI_FAMILY;
  const int port = port_of(service, hints.ai_flags);
  if (port < 0) return port;
  const HostAddresses host = find_host(name, port, hints.ai_family, hints.ai_flags);
  if (host.failure != 0) return host.failure;
  addrinfo** end = list;
  for (const wire::Address& address : host.addresses) {
    for (const auto& [type, protocol] : {std::pair<int, int>(SOCK_STREAM, IPPROTO_TCP),
                                         {SOCK_DGRAM, IPPROTO_UDP},
                                         {SOCK_RAW, 0}}) {
      if ((hints.ai_socktype != 0 && hints.ai_socktype != type) ||
          (hints.ai_protocol != 0 && hints.ai_protocol != protocol))
        continue;
      *end = make_entry(address, hints.ai_flags, type, protocol);
      end = &(*end)->ai_next;
    }
  }
  if (end == list) return EAI_SOCKTYPE;
  if ((hints.ai_flags & AI_CANONNAME) != 0) (*list)->ai_canonname = strdup(host.name.c_str());
  return 0;
}

void __wrap_freeaddrinfo(addrinfo* list) {
  while (list != nullptr) {
    std::free(list->ai_canonname);
    std::free(std::exchange(list, list->ai_next));
  }
}

int __wrap_getnameinfo(const sockaddr* given, socklen_t size, char* host, socklen_t host_room,
                       char* service, socklen_t service_room, int flags) {
  wire::Address address;
  if (given == nullptr || (given->sa_family != AF_INET && given->sa_family != AF_INET6) ||
      read_address(given->sa_family, given, size, address) < 0)
    return EAI_FAMILY;
  if (host != nullptr && host_room > 0) {
    const std::string name = (flags & NI_NUMERICHOST) != 0 ? "" : name_of(address);
    if (name.empty() && (flags & NI_NAMEREQD) != 0) return EAI_NONAME;
    if (!give_text(name.empty() ? host_text_of(address) : name, host, host_room))
      return EAI_OVERFLOW;
  }
  if (service == nullptr || service_room == 0) return 0;
  return give_text(std::to_string(port_in(address)), service, service_room) ? 0 : EAI_OVERFLOW;
}

const char* __wrap_gai_strerror(int failure) {
  switch (failure) {
    case EAI_NONAME:
      return "Name or service not known";
    case EAI_AGAIN:
      return "Temporary failure in name resolution";
    case EAI_FAMILY:
    case EAI_ADDRFAMILY:
      return "No address of that family";
    case EAI_SERVICE:
    case EAI_SOCKTYPE:
      return "No such service for that type of socket";
    default:
      return "Unknown error";
  }
}

hostent* __wrap_gethostbyname2(const char* name, int family) {
  return entry_for(find_host(name, 0, family, 0));
}

hostent* __wrap_gethostbyname(const char* name) { return __wrap_gethostbyname2(name, AF_INET); }

hostent* __wrap_gethostbyaddr(const void* bytes, socklen_t size, int family) {
  wire::Address address = any_address(family == AF_INET ? AF_INET : AF_INET6);
  const std::string_view place = host_bytes_of(address);
  std::memcpy(const_cast<char*>(place.data()), bytes, std::min<size_t>(size, place.size()));
  const std::string name = name_of(address);
  return entry_for({name.empty() ? EAI_NONAME : 0, name, {address}});
}

int __wrap_gethostbyname_r(const char* name, hostent* entry, char* buffer, size_t room,
                           hostent** result, int* error) {
  return copy_entry(__wrap_gethostbyname(name), *entry, {buffer, room}, *result, *error);
}

int __wrap_gethostbyaddr_r(const void* bytes, socklen_t size, int family, hostent* entry,
                           char* buffer, size_t room, hostent** result, int* error) {
  return copy_entry(__wrap_gethostbyaddr(bytes, size, family), *entry, {buffer, room}, *result,
                    *error);
}

servent* __wrap_getservbyname(const char* name, const char* protocol) {
  static servent entry;
  static char* no_alias;
  const int port = port_of(name, 0);
  if (port < 0) return nullptr;
  entry = {const_cast<char*>(name), &no_alias, htons(port),
           const_cast<char*>(protocol != nullptr ? protocol : "tcp")};
  return &entry;
}

protoent* __wrap_getprotobyname(const char* name) {
  static protoent entry;
  static char* no_alias;
  for (const auto& [known, number] :
       {std::pair("ip", IPPROTO_IP), {"tcp", IPPROTO_TCP}, {"udp", IPPROTO_UDP}}) {
    if (strcasecmp(name, known) == 0)
      return &(entry = {const_cast<char*>(known), &no_alias, number});
  }
  return nullptr;
}

int* __wrap___h_errno_location() { return &host_error; }
const char* __wrap_hstrerror(int error) {
  return error == TRY_AGAIN ? "Host name lookup failure" : "Unknown host";
}

}  // extern "C"
}  // namespace tickrec::ingame
