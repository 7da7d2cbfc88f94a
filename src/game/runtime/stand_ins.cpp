// What libc would hand out at an address that differs between processes, at a fixed one. A game
// keeps such an address in its own registers and frames, so no gate can hold it back.
#include <dlfcn.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <clocale>
#include <cstdio>
#include <cstring>
#include <ctime>
#include <utility>

#include "game/runtime/process.hpp"

extern "C" {
int* __real___errno_location();
locale_t __real___newlocale(int categories, const char* name, locale_t base);
void __real_freelocale(locale_t locale);
locale_t __real_uselocale(locale_t locale);
time_t __real_timegm(tm* parts);
char* __real_setlocale(int category, const char* name);
char* __real___xpg_basename(char* path);
char* __real_strerror(int number);
tm* __real_gmtime_r(const time_t* time, tm* parts);
int __real__dl_find_object(void* address, dl_find_object* found);

__locale_struct tickrec_c_locale;
}

namespace tickrec::ingame {
namespace {

// One of <ctype.h>'s tables, which take any signed or unsigned char as an index.
template <typename Entry>
class CharacterTable {
 public:
  const Entry* copy(const Entry* original) {
    std::copy_n(original - kNegatives, entries_.size(), entries_.begin());
    return entries_.data() + kNegatives;
  }

 private:
  static constexpr size_t kNegatives = 128;
  std::array<Entry, kNegatives + 256> entries_{};
};

constinit CharacterTable<uint16_t> classes;
constinit CharacterTable<int32_t> lower_case, upper_case;
constinit __locale_struct& c_locale = tickrec_c_locale;

void copy_c_locale() {
  if (c_locale.__ctype_b != nullptr) return;
  c_locale = *__real___newlocale(LC_ALL_MASK, "C", nullptr);
  c_locale.__ctype_b = classes.copy(c_locale.__ctype_b);
  c_locale.__ctype_tolower = lower_case.copy(c_locale.__ctype_tolower);
  c_locale.__ctype_toupper = upper_case.copy(c_locale.__ctype_toupper);
}

// Which other locales exist, and which the empty name means, is up to the machine.
bool means_c_locale(const char* name) {
  return *name == '\0' || std::strcmp(name, "C") == 0 || std::strcmp(name, "POSIX") == 0;
}

constinit lconv conventions{};

// The C locale has no texts but the decimal point, and leaves each number of its currency unset.
void fill_conventions() {
  std::memset(&conventions, CHAR_MAX, sizeof conventions);
  for (char* lconv::* const text :
       {&lconv::thousands_sep, &lconv::grouping, &lconv::int_curr_symbol, &lconv::currency_symbol,
        &lconv::mon_decimal_point, &lconv::mon_thousands_sep, &lconv::mon_grouping,
        &lconv::positive_sign, &lconv::negative_sign}) {
    conventions.*text = const_cast<char*>("");
  }
  conventions.decimal_point = const_cast<char*>(".");
}

constexpr unsigned kLastError = EHWPOISON;
constinit std::array<std::array<char, 52>, kLastError + 2>
    error_texts{};  // The longest has 49 letters.

// libc fills the padding from its own stack, and the zone with its own address.
tm* without_traces(tm* universal) {
  auto* const bytes = reinterpret_cast<char*>(universal);
  std::fill(bytes + offsetof(tm, tm_isdst), bytes + offsetof(tm, tm_gmtoff), 0);
  universal->tm_zone = "GMT";
  return universal;
}

}  // namespace

void prepare_stand_ins() {
  copy_c_locale();
  fill_conventions();
}

void fill_error_texts() {
  for (unsigned number = 0; number <= kLastError; ++number) {
    errno = static_cast<int>(number);
    std::snprintf(error_texts[number].data(), error_texts[number].size(), "%m");
  }
  std::strcpy(error_texts.back().data(), "Unknown error");
}

extern "C" {

int* __wrap___errno_location() {
  return is_on_game_stack() ? &lane().error : __real___errno_location();
}

// libstdc++ calls this from its constructors on.
locale_t __wrap___newlocale(int categories, const char* name, locale_t base) {
  if (base == &c_locale) base = nullptr;
  if (must_be_reproducible()) {
    if (!means_c_locale(name)) {
      errno = ENOENT;
      return nullptr;
    }
  } else if (base != nullptr || std::strcmp(name, "C") != 0) {
    return __real___newlocale(categories, name, base);
  }
  copy_c_locale();
  return &c_locale;
}

locale_t __wrap_newlocale(int categories, const char* name, locale_t base) {
  return __wrap___newlocale(categories, name, base);
}

const char* __wrap_setlocale(int category, const char* name) {
  if (!must_be_reproducible()) return __real_setlocale(category, name);
  return name == nullptr || means_c_locale(name) ? "C" : nullptr;
}

void __wrap_freelocale(locale_t locale) {
  if (locale != &c_locale) __real_freelocale(locale);
}

locale_t __wrap_uselocale(locale_t locale) {
  const bool is_servers = locale == LC_GLOBAL_LOCALE && must_be_reproducible();
  return __real_uselocale(is_servers ? &c_locale : locale);
}

const uint16_t** __wrap___ctype_b_loc() { return &c_locale.__ctype_b; }
const int32_t** __wrap___ctype_tolower_loc() { return &c_locale.__ctype_tolower; }
const int32_t** __wrap___ctype_toupper_loc() { return &c_locale.__ctype_toupper; }

// Lua asks for the decimal point whenever it prints a number.
const lconv* __wrap_localeconv() { return &conventions; }

char* __wrap_strerror(int number) {
  if (!is_in_call()) return __real_strerror(number);
  return error_texts[std::min<unsigned>(number, kLastError + 1)].data();
}

// GNU's, which need not use its buffer.
char* __wrap_strerror_r(int number, char*, size_t) { return __wrap_strerror(number); }

// For no path, libc's gives a text of its own.
const char* __wrap___xpg_basename(char* path) {
  return path == nullptr || *path == '\0' ? "." : __real___xpg_basename(path);
}

// A process's first call of either reads the machine's time zone, which may leave an errno. One
// that fails has written too.
tm* __wrap_gmtime_r(const time_t* time, tm* parts) {
  const int games_errno = errno;
  const bool fits = __real_gmtime_r(time, parts) != nullptr;
  errno = fits ? games_errno : EOVERFLOW;
  without_traces(parts);
  return fits ? parts : nullptr;
}

time_t __wrap_timegm(tm* parts) {
  const int games_errno = std::exchange(errno, 0);
  const time_t time = __real_timegm(parts);
  if (errno != EOVERFLOW) errno = games_errno;
  without_traces(parts);
  return time;
}

tm* __wrap_gmtime(const time_t* time) { return __wrap_gmtime_r(time, &time_results().parts); }

// Unwinding looks up each frame's library with this, and has no use for the loader's record of it.
int __wrap__dl_find_object(void* address, dl_find_object* found) {
  const int result = __real__dl_find_object(address, found);
  found->dlfo_link_map = nullptr;
  return result;
}

}  // extern "C"
}  // namespace tickrec::ingame
