#include "cli/command.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <system_error>

#include "cli/login.hpp"

namespace tickrec::cli {
namespace {

// Whoever uses the folder reports any failure.
void make_unsynced(const std::filesystem::path& folder) {
  if (::mkdir(folder.c_str(), 0700) == 0 || errno != ENOENT || !folder.has_relative_path()) return;
  make_unsynced(folder.parent_path());
  ::mkdir(folder.c_str(), 0700);
}

}  // namespace

std::vector<Command>& commands() {
  static std::vector<Command> all;
  return all;
}

const protocol::Settings& Context::settings() {
  if (!settings_) use_settings(protocol::load_settings(flags_));
  return *settings_;
}

void Context::use_settings(protocol::Settings settings) {
  use_login(settings_.emplace(std::move(settings)));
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
  if (directory_) return *directory_;
  directory_.emplace(host(), gateways(), settings());
  // A look-up notes recorders there. It would make the folder durably, and wait for a busy disk.
  if (settings().recorders.size() > protocol::Seeds::kFew) make_unsynced(settings().cache);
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
