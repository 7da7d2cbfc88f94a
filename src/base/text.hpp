#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

namespace tickrec {

// Makes a user's text safe for one line of a terminal: control characters, direction overrides and
// bytes that are not UTF-8 become visible escapes. Every script is kept.
std::string printable(std::string_view text);

// For text that is stored or sent as a protobuf string, which no peer could read otherwise. Throws
// kInvalid if it is not UTF-8 or has over `limit` bytes. `what` is a subject, such as "the note".
void check_text(std::string_view what, std::string_view text, uint64_t limit);

// Decimal digits and nothing else. Throws kInvalid, with a text that starts with `what`.
uint64_t parse_whole_number(std::string_view text, std::string_view what);

// "500GB", "1.5 TiB", "64 kb" or a plain count of bytes. Throws kInvalid.
uint64_t parse_size(std::string_view text);
// "1.5 GB".
std::string format_size(uint64_t bytes);

// "250ms", "90s", "10 min", "2h", "7d" or "2w". Throws kInvalid.
std::chrono::milliseconds parse_duration(std::string_view text);
// For an age or a lifetime. It refuses "3m", by which a user may mean months.
std::chrono::milliseconds parse_long_duration(std::string_view text);
// "45 s", "12 min", "3.5 h".
std::string format_duration(std::chrono::milliseconds duration);

}  // namespace tickrec
