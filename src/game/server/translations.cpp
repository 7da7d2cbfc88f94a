// gettext() and its kin. A server has only the C locale, in which nothing is translated. libc's
// would give addresses outside the world.
#include <langinfo.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cwctype>
#include <string>

#include "game/server/host_orders.hpp"

namespace tickrec::ingame {
namespace {

struct CharacterClass {
  std::string_view name;
  bool (*has)(wint_t);
};

#define CLASS(name)                                             \
  CharacterClass {                                              \
    #name, [](wint_t letter) { return isw##name(letter) != 0; } \
  }
constexpr std::array kClasses{CLASS(alnum), CLASS(alpha), CLASS(blank), CLASS(cntrl),
                              CLASS(digit), CLASS(graph), CLASS(lower), CLASS(print),
                              CLASS(punct), CLASS(space), CLASS(upper), CLASS(xdigit)};

}  // namespace

extern "C" {

using Text = const char*;

Text __wrap_gettext(Text text) { return text; }
Text __wrap_dgettext(Text /*domain*/, Text text) { return text; }
Text __wrap_dcgettext(Text /*domain*/, Text text) { return text; }
Text __wrap_ngettext(Text one, Text many, uint64_t count) { return count == 1 ? one : many; }

Text __wrap_dngettext(Text /*domain*/, Text one, Text many, uint64_t count) {
  return __wrap_ngettext(one, many, count);
}

Text __wrap_dcngettext(Text /*domain*/, Text one, Text many, uint64_t count) {
  return __wrap_ngettext(one, many, count);
}

Text __wrap_textdomain(Text domain) { return domain != nullptr ? domain : "messages"; }
Text __wrap_bind_textdomain_codeset(Text /*domain*/, Text encoding) { return encoding; }

Text __wrap_bindtextdomain(Text /*domain*/, Text folder) {
  return folder != nullptr ? folder : "/usr/share/locale";
}

// The names of days and months are not known here.
Text __wrap_nl_langinfo(nl_item item) {
  switch (item) {
    case CODESET:
      return "ANSI_X3.4-1968";
    case RADIXCHAR:
      return ".";
    case D_FMT:
      return "%m/%d/%y";
    case T_FMT:
      return "%H:%M:%S";
    case D_T_FMT:
      return "%a %b %e %H:%M:%S %Y";
    default:
      if (item != THOUSEP) refuse("nl_langinfo " + std::to_string(item), 0);
      return "";
  }
}

wctype_t __wrap_wctype(Text name) {
  const auto* const found = std::ranges::find(kClasses, name, &CharacterClass::name);
  return found != kClasses.end() ? found - kClasses.begin() + 1 : 0;
}

int __wrap_iswctype(wint_t letter, wctype_t number) {
  return number - 1 < kClasses.size() && kClasses[number - 1].has(letter) ? 1 : 0;
}

}  // extern "C"
}  // namespace tickrec::ingame
