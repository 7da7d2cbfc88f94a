// The world has a global std::locale of its own. OutsideWorld scopes, other threads and drawing
// have libstdc++'s, since to copy a locale or print with it is to write to it.
#include <ios>
#include <locale>
#include <memory>
#include <utility>

#include "game/runtime/process.hpp"

namespace tickrec::ingame {

extern "C" {
IN_WORLD(global_locale) const std::locale* tickrec_global_locale;  // Null for the classic one.

// locale(), locale(name), and locale(base, name, categories).
void __real__ZNSt6localeC1Ev(std::locale* made);
void __real__ZNSt6localeC1EPKc(std::locale* made, const char* name);
void __real__ZNSt6localeC1ERKS_PKci(std::locale* made, const std::locale* base, const char* name,
                                    int categories);
// ios_base::imbue(), which makes its result in `old`.
std::locale* __real__ZNSt8ios_base5imbueERKSt6locale(std::locale* old, std::ios_base* stream,
                                                     const std::locale* chosen);
// locale::global(), which makes its result in `old`.
std::locale* __real__ZNSt6locale6globalERKS_(std::locale* old, const std::locale* chosen);
}

namespace {

template <typename Char>
void print_to_nowhere(const std::locale& locale) {
  std::basic_ios<Char> format(nullptr);
  format.imbue(locale);
  std::use_facet<std::num_put<Char>>(std::locale::classic())
      .put(static_cast<std::basic_streambuf<Char>*>(nullptr), format, Char(' '), 0L);
  for (const bool is_international : {false, true}) {
    std::use_facet<std::money_put<Char>>(std::locale::classic())
        .put(static_cast<std::basic_streambuf<Char>*>(nullptr), is_international, format, Char(' '),
             std::basic_string<Char>(1, '0'));
  }
}

bool is_outside_global(const void* object) {
  const auto address = reinterpret_cast<uint64_t>(object);
  return address >= kRuntimeAddress && address < kWorldAddress;
}

// libstdc++ would look the empty name up in the environment. A game has only the C locale.
const char* name_in_game(const char* name) {
  return name != nullptr && *name == '\0' && must_be_reproducible() ? "C" : name;
}

}  // namespace

extern "C" {

void __wrap__ZNSt6localeC1Ev(std::locale* made) {
  if (!allocates_in_world()) return __real__ZNSt6localeC1Ev(made);
  // The first to print a number with it allocates its cache.
  if (tickrec_global_locale != nullptr) take_turn();
  std::construct_at(
      made, tickrec_global_locale != nullptr ? *tickrec_global_locale : std::locale::classic());
}

std::locale* __wrap__ZNSt6locale6globalERKS_(std::locale* old, const std::locale* chosen) {
  if (!allocates_in_world()) return __real__ZNSt6locale6globalERKS_(old, chosen);
  take_turn();
  __wrap__ZNSt6localeC1Ev(old);
  delete std::exchange(tickrec_global_locale, new std::locale(*chosen));
  return old;
}

// A scope may be the first to print a number to std::cout, and would give the world's locale a
// cache that is outside the world. Nor may the world make the cache of a scope's locale.
std::locale* __wrap__ZNSt8ios_base5imbueERKSt6locale(std::locale* old, std::ios_base* stream,
                                                     const std::locale* chosen) {
  if (is_outside_global(stream)) {
    if (allocates_in_world()) take_turn();
    print_to_nowhere<char>(*chosen);
    print_to_nowhere<wchar_t>(*chosen);
  }
  return __real__ZNSt8ios_base5imbueERKSt6locale(old, stream, chosen);
}

void __wrap__ZNSt6localeC1EPKc(std::locale* made, const char* name) {
  __real__ZNSt6localeC1EPKc(made, name_in_game(name));
}

void __wrap__ZNSt6localeC1ERKS_PKci(std::locale* made, const std::locale* base, const char* name,
                                    int categories) {
  __real__ZNSt6localeC1ERKS_PKci(made, base, name_in_game(name), categories);
}

ALIAS(_ZNSt6localeC2Ev, _ZNSt6localeC1Ev);
ALIAS(_ZNSt6localeC2EPKc, _ZNSt6localeC1EPKc);
ALIAS(_ZNSt6localeC2ERKS_PKci, _ZNSt6localeC1ERKS_PKci);

}  // extern "C"
}  // namespace tickrec::ingame
