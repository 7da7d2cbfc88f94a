// strftime() and strptime() as in UTC. libc's ask the machine's time zone for %s, and for %Z if the
// time has none.
#include <ctime>
#include <cwchar>
#include <string>
#include <string_view>

#include "game/runtime/process.hpp"

extern "C" {
size_t __real___strftime_l(char*, size_t, const char*, const tm*, locale_t);
size_t __real___wcsftime_l(wchar_t*, size_t, const wchar_t*, const tm*, locale_t);
size_t __real_strftime(char*, size_t, const char*, const tm*);
size_t __real_wcsftime(wchar_t*, size_t, const wchar_t*, const tm*);
char* __real_strptime(const char*, const char*, tm*);
}

namespace tickrec::ingame {
namespace {

constexpr std::string_view kModifiers = "_-^#0123456789EO";

// The format, with the seconds since 1970 in place of each %s.
template <typename Char>
std::basic_string<Char> with_seconds(const Char* format, tm parts) {
  std::basic_string<Char> result;
  while (*format != 0) {
    const Char* last = format;
    if (*format == '%') {
      for (++last; *last < 0x80 && kModifiers.find(static_cast<char>(*last)) != kModifiers.npos;)
        ++last;
      if (*last == 0) return result + format;
    }
    if (last != format && *last == 's') {
      const std::string digits = std::to_string(timegm(&parts));
      result.append(digits.begin(), digits.end());
    } else {
      result.append(format, last + 1);
    }
    format = last + 1;
  }
  return result;
}

template <typename Char, typename Real, typename... Locale>
size_t format_time(Real real, Char* out, size_t room, const Char* format, const tm* parts,
                   Locale... locale) {
  if (!must_be_reproducible()) return real(out, room, format, parts, locale...);
  tm zoned = *parts;
  // A time that was filled in by hand may have any pointer here, so it is not followed.
  zoned.tm_zone = "GMT";
  return real(out, room, with_seconds(format, zoned).c_str(), &zoned, locale...);
}

const char* parse_seconds(const char* text, tm* parts) {
  const char* const start = text;
  time_t seconds = 0;
  for (; *text >= '0' && *text <= '9'; ++text) {
    if (__builtin_mul_overflow(seconds, 10, &seconds) ||
        __builtin_add_overflow(seconds, *text - '0', &seconds))
      return nullptr;
  }
  return text != start && gmtime_r(&seconds, parts) != nullptr ? text : nullptr;
}

// libc is given the parts of the format that lie between one %s and the next.
const char* parse_time(const char* text, std::string_view format, tm* parts) {
  for (size_t at = 0; (at = format.find('%', at)) != format.npos;) {
    const size_t letter = format.find_first_not_of(kModifiers, at + 1);
    if (letter == format.npos) break;
    if (format[letter] == 's') {
      text = __real_strptime(text, std::string(format.substr(0, at)).c_str(), parts);
      if (text != nullptr) text = parse_seconds(text, parts);
      return text != nullptr ? parse_time(text, format.substr(letter + 1), parts) : nullptr;
    }
    at = letter + 1;
  }
  return __real_strptime(text, format.data(), parts);
}

}  // namespace

extern "C" {

const char* __wrap_strptime(const char* text, const char* format, tm* parts) {
  return must_be_reproducible() ? parse_time(text, format, parts)
                                : __real_strptime(text, format, parts);
}

size_t __wrap_strftime(char* out, size_t room, const char* format, const tm* parts) {
  return format_time(__real_strftime, out, room, format, parts);
}

size_t __wrap_wcsftime(wchar_t* out, size_t room, const wchar_t* format, const tm* parts) {
  return format_time(__real_wcsftime, out, room, format, parts);
}

// std::put_time() ends in these two.
size_t __wrap___strftime_l(char* out, size_t room, const char* format, const tm* parts,
                           locale_t locale) {
  return format_time(__real___strftime_l, out, room, format, parts, locale);
}

size_t __wrap___wcsftime_l(wchar_t* out, size_t room, const wchar_t* format, const tm* parts,
                           locale_t locale) {
  return format_time(__real___wcsftime_l, out, room, format, parts, locale);
}

}  // extern "C"
}  // namespace tickrec::ingame
