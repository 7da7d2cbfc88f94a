#pragma once

#include <array>
#include <string_view>

#include "format/records.pb.h"

namespace tickrec::protocol {

// As JSON has it. A newer peer may send a value that has no name here.
inline std::string_view name_of(format::MarkInfo::Origin origin) {
  constexpr std::array<std::string_view, 5> kNames{"press", "command", "crash", "hang", "import"};
  return static_cast<size_t>(origin) < kNames.size() ? kNames.at(origin) : "unknown";
}

}  // namespace tickrec::protocol
