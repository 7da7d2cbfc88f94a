#pragma once

#include <iostream>
#include <nlohmann/json.hpp>

namespace tickrec::synthetic {

using Json = nlohmann::json;

// Flushed at once, so that whoever reads it has it even if this process is then killed.
inline void print(const Json& line) {
  std::cout << line.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n' << std::flush;
}

}  // namespace tickrec::synthetic
