#pragma once

#include <fmt/format.h>

// The larger parts of fmt, which fmt.cpp compiles once.
namespace fmt::detail {

extern template void vformat_to<char>(buffer<char>&, string_view, format_args, locale_ref);
extern template appender write_escaped_string<char>(appender, string_view);
extern template counting_iterator write_escaped_string<char>(counting_iterator, string_view);

}  // namespace fmt::detail

namespace tickrec {

// The base of a formatter that takes no width or precision, and so needs no code to parse them.
struct PlainFormatter {
  constexpr auto parse(fmt::format_parse_context& context) { return context.begin(); }

 protected:
  static fmt::appender write(fmt::format_context& context, std::string_view text);
};

}  // namespace tickrec
