// A game that is built against a newer glibc would import functions that 2.36 lacks, and its marks
// would then not load on such a machine. These stand in for them, in the live room too.
#include <langinfo.h>

#include <algorithm>
#include <cerrno>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <string_view>
#include <utility>

#include "game/runtime/process.hpp"

// A newer libc's headers give the plain name to the newer function.
#define OLDER(result, name, ...) extern "C" result older_##name(__VA_ARGS__) asm(#name)

namespace tickrec::ingame {
namespace {

// C23's strtol() and its kin also read "0b101". The others stop at its "b".
template <typename Char>
auto parse_as_c23(const Char* text, Char** end, int base, auto older, auto older_unsigned) {
  Char* stop = const_cast<Char*>(text);
  auto number = older(text, &stop, base);
  const auto is_digit = [](Char letter, char last) { return letter >= '0' && letter <= last; };
  const bool is_after_lone_zero =
      number == 0 && stop != text && (stop - 1 == text || stop[-2] < '0');
  if ((base == 0 || base == 2) && is_after_lone_zero && (*stop == 'b' || *stop == 'B') &&
      is_digit(stop[1], '1')) {
    const bool is_negative = stop - 1 != text && stop[-2] == '-';
    const int games_errno = std::exchange(errno, 0);
    const uint64_t size = older_unsigned(stop + 1, &stop, 2);
    const uint64_t most = std::is_signed_v<decltype(number)>
                              ? uint64_t{INT64_MAX} + (is_negative ? 1 : 0)
                              : UINT64_MAX;
    const bool overflows = errno != 0 || size > most;
    number = static_cast<decltype(number)>(overflows ? most : is_negative ? -size : size);
    errno = overflows ? ERANGE : games_errno;
  }
  if (end != nullptr) *end = stop;
  return number;
}

template <typename Char>
size_t copy_within(Char* to, const Char* from, size_t room) {
  const std::basic_string_view<Char> text(from);
  if (room > 0) to[text.copy(to, room - 1)] = 0;
  return text.size();
}

template <typename Char>
size_t append_within(Char* to, const Char* from, size_t room) {
  const size_t used = std::find(to, to + room, 0) - to;
  return used + copy_within(to + used, from, room - used);
}

}  // namespace

// NOLINTBEGIN(bugprone-macro-parentheses,bugprone-reserved-identifier): types, and libc's names.
// No locale changes how these read a number.
#define PARSER(Char, prefix, name, Number, older)                                            \
  extern "C" Number __wrap___isoc23_##prefix##name(const Char* text, Char** end, int base) { \
    return parse_as_c23(text, end, base, older_##prefix##older, older_##prefix##toul);       \
  }
#define PARSERS(Char, prefix)                                   \
  OLDER(long, prefix##tol, const Char*, Char**, int);           \
  OLDER(unsigned long, prefix##toul, const Char*, Char**, int); \
  PARSER(Char, prefix, tol, long, tol)                          \
  PARSER(Char, prefix, toll, long, tol)                         \
  PARSER(Char, prefix, toimax, long, tol)                       \
  PARSER(Char, prefix, tol_l, long, tol)                        \
  PARSER(Char, prefix, toll_l, long, tol)                       \
  PARSER(Char, prefix, toul, unsigned long, toul)               \
  PARSER(Char, prefix, toull, unsigned long, toul)              \
  PARSER(Char, prefix, toumax, unsigned long, toul)             \
  PARSER(Char, prefix, toul_l, unsigned long, toul)             \
  PARSER(Char, prefix, toull_l, unsigned long, toul)
PARSERS(char, str)
PARSERS(wchar_t, wcs)

// These are C99's, whose %i reads no "0b". wide_streams.cpp has fwscanf().
#define SCANNERS(name, Source, Char)                                                             \
  OLDER(int, __isoc99_v##name, Source, const Char*, va_list);                                    \
  extern "C" int __wrap___isoc23_v##name(Source source, const Char* format, va_list arguments) { \
    return older___isoc99_v##name(source, format, arguments);                                    \
  }                                                                                              \
  extern "C" int __wrap___isoc23_##name(Source source, const Char* format, ...) {                \
    RETURN_WITH_ARGUMENTS(older___isoc99_v##name(source, format, arguments));                    \
  }
SCANNERS(sscanf, const char*, char)
SCANNERS(fscanf, FILE*, char)
SCANNERS(swscanf, const wchar_t*, wchar_t)

#define CONSOLE_SCANNERS(name, Char)                                              \
  OLDER(int, __isoc99_v##name, const Char*, va_list);                             \
  extern "C" int __wrap___isoc23_v##name(const Char* format, va_list arguments) { \
    return older___isoc99_v##name(format, arguments);                             \
  }                                                                               \
  extern "C" int __wrap___isoc23_##name(const Char* format, ...) {                \
    RETURN_WITH_ARGUMENTS(older___isoc99_v##name(format, arguments));             \
  }
CONSOLE_SCANNERS(scanf, char)
CONSOLE_SCANNERS(wscanf, wchar_t)

// The first is weak, since many games have one of their own.
#define COPIERS(name, Char, work)                                                    \
  extern "C" [[gnu::weak]] size_t own_##name(Char*, const Char*, size_t) asm(#name); \
  extern "C" size_t own_##name(Char* to, const Char* from, size_t room) {            \
    return work(to, from, room);                                                     \
  }                                                                                  \
  extern "C" size_t __wrap___##name##_chk(Char* to, const Char* from, size_t room,   \
                                          size_t real_room) {                        \
    if (room > real_room) std::abort();                                              \
    return work(to, from, room);                                                     \
  }
COPIERS(strlcpy, char, copy_within)
COPIERS(strlcat, char, append_within)
COPIERS(wcslcpy, wchar_t, copy_within)
COPIERS(wcslcat, wchar_t, append_within)

// These have one right answer, and newer versions are only quicker.
#define FIRST_VERSION(name, Number)                      \
  asm(".symver first_" #name ", " #name "@GLIBC_2.2.5"); \
  extern "C" Number first_##name(Number, Number);        \
  extern "C" Number __wrap_##name(Number x, Number y) { return first_##name(x, y); }
FIRST_VERSION(fmod, double)
FIRST_VERSION(fmodf, float)
// NOLINTEND(bugprone-macro-parentheses,bugprone-reserved-identifier)

// std::format asks for the first as it prints a long double. libc's text would lie outside the
// game.
extern "C" char* __real_nl_langinfo(nl_item item);
extern "C" const char* __wrap_nl_langinfo(nl_item item) {
  return item == RADIXCHAR && must_be_reproducible() ? "." : __real_nl_langinfo(item);
}

}  // namespace tickrec::ingame
