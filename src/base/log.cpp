#include "base/log.hpp"

#include <fmt/chrono.h>

#include <array>
#include <cstdio>
#include <iomanip>
#include <sstream>

#include "base/text.hpp"

namespace tickrec::log {
namespace {

void write_to_stderr(std::string_view line) {
  const auto now = std::chrono::system_clock::now();
  const auto ms = now.time_since_epoch() / std::chrono::milliseconds(1) % 1000;
  const std::tm utc = fmt::gmtime(std::chrono::system_clock::to_time_t(now));
  // Not fmt::print, which throws: a full disk must not stop the process that logs to it.
  std::fputs(fmt::format("time={:%FT%T}.{:03}Z {}\n", utc, ms, line).c_str(), stderr);
}

Level lowest_level = Level::kInfo;
std::function<void(std::string_view)> current_sink = write_to_stderr;

}  // namespace

void set_level(Level level) { lowest_level = level; }
void set_sink(std::function<void(std::string_view)> sink) { current_sink = std::move(sink); }

bool detail::enabled(Level level) { return level >= lowest_level; }

void detail::append_field(std::string& line, std::string_view key, std::string_view value) {
  std::string text = printable(value);
  if (text.empty() || text.find_first_of(" \"=") != std::string::npos) {
    text = (std::ostringstream() << std::quoted(text)).str();
  }
  line += fmt::format(" {}={}", key, text);
}

void detail::emit(Level level, std::string_view fields) {
  constexpr std::array kNames{"debug", "info", "warning", "error"};
  current_sink(fmt::format("level={}{}", kNames.at(static_cast<size_t>(level)), fields));
}

}  // namespace tickrec::log
