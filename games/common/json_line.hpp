#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <nlohmann/json.hpp>

namespace games {

using Json = nlohmann::json;

// Where the lines go: what was standard output. From the first call on, whatever else is printed
// there, such as a library's greeting, goes to standard error.
inline std::FILE* json_output() {
  static std::FILE* const output = [] {
    std::FILE* kept = fdopen(fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 0), "w");
    dup2(STDERR_FILENO, STDOUT_FILENO);
    return kept;
  }();
  return output;
}

// Flushed at once, so that whoever reads it has it even if this process is then killed.
inline void print(const Json& line) {
  const std::string text = line.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
  std::fputs(text.c_str(), json_output());
  std::fflush(json_output());
}

}  // namespace games
