#include "os/address.hpp"

#include <charconv>

#include "base/error.hpp"
#include "base/text.hpp"

namespace tickrec::os {

HostAndPort split_address(std::string_view address) {
  const size_t colon = address.rfind(':');
  std::string_view host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  HostAndPort parts{std::string(host)};
  if (colon != std::string_view::npos && !host.empty() &&
      host.find_first_of("/;,") == std::string_view::npos) {
    const char* const last = address.data() + address.size();
    const auto [end, error] = std::from_chars(address.data() + colon + 1, last, parts.port);
    if (error == std::errc() && end == last) return parts;
  }
  fail(Cause::kInvalid, "'{}' is not an address; write it as HOST:PORT", printable(address));
}

Address join_address(const HostAndPort& parts) {
  if (parts.host.find(':') == std::string::npos)
    return fmt::format("{}:{}", parts.host, parts.port);
  return fmt::format("[{}]:{}", parts.host, parts.port);
}

}  // namespace tickrec::os
