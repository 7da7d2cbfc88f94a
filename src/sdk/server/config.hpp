// A server's config: its step rate, its program's path and its arguments, each ended by a zero.
#pragma once

#include <vector>

#include "base/bytes.hpp"

namespace tickrec::server {

inline Bytes make_config(uint32_t steps_per_second, const std::string& program,
                         const std::vector<std::string>& arguments) {
  Bytes config = std::to_string(steps_per_second) + '\0' + program + '\0';
  for (const std::string& argument : arguments) config += argument + '\0';
  return config;
}

inline uint32_t steps_per_second_in(BytesView config) {
  return std::strtoul(Bytes(config).c_str(), nullptr, 10);
}

}  // namespace tickrec::server
