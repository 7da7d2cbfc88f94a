#pragma once

#include <string>
#include <vector>

#include "game/server/wire.hpp"

namespace tickrec::server_wire {

// What a server's session has as its config. Packed, it is kMagic and then each member as a text
// that ends with a zero.
struct Config {
  static constexpr std::string_view kMagic{"tickrec server", sizeof "tickrec server"};

  uint32_t steps_per_second = kUsualStepsPerSecond;
  std::string program;                 // The whole path of the ordinary program.
  std::vector<std::string> arguments;  // From argv[0].

  static bool is_a_servers(std::string_view packed) { return packed.starts_with(kMagic); }

  std::string pack() const {
    std::string packed = std::string(kMagic) + std::to_string(steps_per_second) + '\0';
    packed += program + '\0';
    for (const std::string& argument : arguments) packed += argument + '\0';
    return packed;
  }

  // Anything else gives the defaults.
  static Config unpack(std::string_view packed) {
    if (!is_a_servers(packed)) return {};
    packed.remove_prefix(kMagic.size());
    const auto next = [&] {
      std::string text(packed.substr(0, packed.find('\0')));
      packed.remove_prefix(std::min(packed.size(), text.size() + 1));
      return text;
    };
    Config config{std::max<uint32_t>(std::strtoul(next().c_str(), nullptr, 10), 1), next()};
    while (!packed.empty()) config.arguments.push_back(next());
    return config;
  }
};

}  // namespace tickrec::server_wire
