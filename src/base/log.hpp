#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

// Structured logs, one logfmt line an event:  log::info("mark saved", "mark", id, "took_ms", 12);
namespace tickrec::log {

enum class Level : uint8_t { kDebug, kInfo, kWarning, kError, kOff };

// Set both before other threads start. By default, kInfo and above go to standard error.
void set_level(Level level);
void set_sink(std::function<void(std::string_view line)> sink);

namespace detail {
bool enabled(Level level);
void append_field(std::string& line, std::string_view key, std::string_view value);
void emit(Level level, std::string_view fields);

inline void append_fields(std::string& /*line*/) {}
template <typename Value, typename... Rest>
void append_fields(std::string& line, std::string_view key, const Value& value,
                   const Rest&... rest) {
  append_field(line, key, fmt::format("{}", value));
  append_fields(line, rest...);
}

template <Level level>
struct Writer {
  template <typename... KeysAndValues>
  void operator()(std::string_view event, const KeysAndValues&... fields) const {
    if (!enabled(level)) return;
    std::string line;
    append_fields(line, "event", event, fields...);
    emit(level, line);
  }
};
}  // namespace detail

inline constexpr detail::Writer<Level::kDebug> debug;
inline constexpr detail::Writer<Level::kInfo> info;
inline constexpr detail::Writer<Level::kWarning> warning;
inline constexpr detail::Writer<Level::kError> error;

}  // namespace tickrec::log
