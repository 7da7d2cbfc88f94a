#include "cli/command.hpp"

#include <unistd.h>

#include <system_error>

namespace tickrec::cli {

std::vector<Command>& commands() {
  static std::vector<Command> all;
  return all;
}

const protocol::Settings& Context::settings() {
  if (!settings_) settings_ = protocol::load_settings(flags_);
  return *settings_;
}

os::RealHost& Context::real() {
  if (!real_) real_ = std::make_unique<os::RealHost>(settings().credentials);
  return *real_;
}

protocol::Gateways& Context::gateways() {
  if (!gateways_) gateways_.emplace(host(), settings().gateways);
  return *gateways_;
}

protocol::Directory& Context::directory() {
  if (!directory_) directory_.emplace(host(), gateways(), settings());
  return *directory_;
}

void Context::print(const Json& value) {
  fmt::print("{}\n", to_line(value));
  flush();
}

void Context::flush() {
  if (std::fflush(stdout) != 0)
    throw std::system_error(errno, std::generic_category(), "could not write the output");
}

void Context::progress(std::string_view text) {
  static const bool on_terminal = ::isatty(STDERR_FILENO) == 1;
  if (on_terminal) fmt::print(stderr, "\r\x1b[K{}", text);
}

}  // namespace tickrec::cli
