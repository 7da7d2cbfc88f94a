// getifaddrs() and its kin, from a reading. Only interfaces with an IP address are known.
#include <ifaddrs.h>
#include <net/if.h>

#include <utility>

#include "game/runtime/open_files.hpp"
#include "game/server/address_texts.hpp"
#include "game/server/machine_answers.hpp"

namespace tickrec::ingame {
namespace {

struct Interface : ifaddrs {
  std::string name;
  unsigned index;
  wire::Address address, mask, broadcast;
};

// Their pointers are not yet set.
std::vector<Interface> ask_for_interfaces() {
  constexpr size_t kFields = 6;
  const std::vector<std::string> texts = ask_fields(Fact::kInterfaces, "its interfaces").texts;
  std::vector<Interface> all;
  for (size_t at = 0; at + kFields <= texts.size(); at += kFields) {
    const auto number = [&](size_t field) {
      return static_cast<unsigned>(std::strtoul(texts[at + field].c_str(), nullptr, 10));
    };
    all.push_back({{.ifa_flags = number(2)},
                   texts[at],
                   number(1),
                   parse_address(texts[at + 3]),
                   parse_address(texts[at + 4]),
                   parse_address(texts[at + 5])});
  }
  return all;
}

sockaddr* if_any(wire::Address& address) { return address.size > 0 ? address.get() : nullptr; }

}  // namespace

extern "C" {

int __wrap_getifaddrs(ifaddrs** list) {
  *list = nullptr;
  for (const Interface& found : ask_for_interfaces()) {
    auto* const entry = new Interface(found);
    entry->ifa_name = entry->name.data();
    entry->ifa_addr = if_any(entry->address);
    entry->ifa_netmask = if_any(entry->mask);
    entry->ifa_broadaddr = if_any(entry->broadcast);
    *std::exchange(list, &entry->ifa_next) = entry;
  }
  return 0;
}

void __wrap_freeifaddrs(ifaddrs* list) {
  while (list != nullptr) delete static_cast<Interface*>(std::exchange(list, list->ifa_next));
}

unsigned __wrap_if_nametoindex(const char* name) {
  const std::vector<Interface> all = ask_for_interfaces();
  const auto found = std::ranges::find(all, name, &Interface::name);
  return found != all.end() ? found->index : (errno = ENODEV, 0);
}

char* __wrap_if_indextoname(unsigned index, char* name) {
  const std::vector<Interface> all = ask_for_interfaces();
  const auto found = std::ranges::find(all, index, &Interface::index);
  if (found == all.end()) return errno = ENXIO, nullptr;
  name[found->name.copy(name, IF_NAMESIZE - 1)] = '\0';
  return name;
}

}  // extern "C"
}  // namespace tickrec::ingame
