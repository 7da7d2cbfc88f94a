#include "base/log.hpp"

#include <fmt/chrono.h>

#include <array>
#include <cstdio>
#include <iomanip>
#include <sstream>

#include "base/log_output.hpp"
#include "base/text.hpp"

namespace tickrec::log {
namespace {

std::string text_of(fmt::format_args::format_arg field) { return fmt::vformat("{}", {&field, 1}); }

std::string as_value(std::string_view value) {
  std::string text = printable(value);
  if (!text.empty() && text.find_first_of(" \"=") == std::string::npos) return text;
  return (std::ostringstream() << std::quoted(text)).str();
}

Level lowest_level = Level::kInfo;
std::function<void(std::string_view)> current_sink = [](std::string_view line) {
  write_to_stderr(timed_line(line));
};

}  // namespace

std::string timed_line(std::string_view fields) {
  const auto now = std::chrono::system_clock::now();
  const auto ms = now.time_since_epoch() / std::chrono::milliseconds(1) % 1000;
  const std::tm utc = fmt::gmtime(std::chrono::system_clock::to_time_t(now));
  return fmt::format("time={:%FT%T}.{:03}Z {}\n", utc, ms, fields);
}

#ifdef _WIN32  // It has only the client's library, which logs on a thread of its own.
void write_to_stderr(std::string text) {
  std::fputs(text.c_str(), stderr);
  std::fflush(stderr);
}

void finish_writing() {}
#endif

void set_level(Level level) { lowest_level = level; }
void set_sink(std::function<void(std::string_view)> sink) { current_sink = std::move(sink); }

bool detail::enabled(Level level) { return level >= lowest_level; }

void detail::emit(Level level, std::string_view event, fmt::format_args fields) {
  constexpr std::array kNames{"debug", "info", "warning", "error"};
  std::string line =
      fmt::format("level={} event={}", kNames.at(static_cast<size_t>(level)), as_value(event));
  for (int key = 0; fields.get(key); key += 2) {
    line += fmt::format(" {}={}", text_of(fields.get(key)), as_value(text_of(fields.get(key + 1))));
  }
  current_sink(line);
}

}  // namespace tickrec::log
