#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tickrec::os {

// "host:port".
using Address = std::string;

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

// "name:7400", "10.0.0.1:7400" or "[::1]:7400". Throws kInvalid.
HostAndPort split_address(std::string_view address);
Address join_address(const HostAndPort& parts);

}  // namespace tickrec::os
