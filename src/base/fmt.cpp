// fmt's own functions, compiled once. Debian has no static fmt, and compiling them into every file
// that formats text nearly doubles the time of a build.
#include "base/fmt.hpp"

#include <fmt/format-inl.h>

namespace fmt::detail {

template dragonbox::decimal_fp<float> dragonbox::to_decimal(float) noexcept;
template dragonbox::decimal_fp<double> dragonbox::to_decimal(double) noexcept;
template locale_ref::locale_ref(const std::locale&);
template std::locale locale_ref::get<std::locale>() const;
template thousands_sep_result<char> thousands_sep_impl<char>(locale_ref);
template char decimal_point_impl<char>(locale_ref);
template void vformat_to<char>(buffer<char>&, string_view, format_args, locale_ref);
template appender write_escaped_string<char>(appender, string_view);
template counting_iterator write_escaped_string<char>(counting_iterator, string_view);

}  // namespace fmt::detail

fmt::appender tickrec::PlainFormatter::write(fmt::format_context& context, std::string_view text) {
  return std::copy(text.begin(), text.end(), context.out());
}
