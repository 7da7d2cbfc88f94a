#pragma once

#include <cstdio>
#include <nlohmann/json.hpp>
#include <string>

namespace ashfall {

using Json = nlohmann::ordered_json;

// Bytes that are not UTF-8 are replaced, so a player's text cannot make this throw.
inline std::string to_text(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

// Reports what happens, a line at a time: as JSON for programs, or as a sentence for people.
struct Console {
  bool json = false;

  // An event without a sentence is of interest to programs alone.
  void report(const Json& event, const std::string& sentence = {}) const {
    if (!json && sentence.empty()) return;
    std::puts(json ? to_text(event).c_str() : sentence.c_str());
    std::fflush(stdout);
  }
};

}  // namespace ashfall
