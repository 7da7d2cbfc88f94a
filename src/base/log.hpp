#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "base/fmt.hpp"

// Structured logs, one logfmt line an event:  log::info("mark saved", "mark", id, "took_ms", 12);
namespace tickrec::log {

enum class Level : uint8_t { kDebug, kInfo, kWarning, kError, kOff };

// Set both before other threads start. By default, kInfo and above go to standard error.
void set_level(Level level);
void set_sink(std::function<void(std::string_view line)> sink);

namespace detail {
bool enabled(Level level);
// `fields` alternates keys and values.
void emit(Level level, std::string_view event, fmt::format_args fields);

template <Level level>
struct Writer {
  template <typename... KeysAndValues>
  void operator()(std::string_view event, const KeysAndValues&... fields) const {
    static_assert(sizeof...(fields) % 2 == 0, "each key needs a value");
    if (enabled(level)) emit(level, event, fmt::make_format_args(fields...));
  }
};
}  // namespace detail

inline constexpr detail::Writer<Level::kDebug> debug;
inline constexpr detail::Writer<Level::kInfo> info;
inline constexpr detail::Writer<Level::kWarning> warning;
inline constexpr detail::Writer<Level::kError> error;

}  // namespace tickrec::log
