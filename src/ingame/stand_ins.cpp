// What libc would hand out at an address that differs between processes, at a fixed one. A game
// keeps such an address in registers and frames, where no wipe reaches it.
#include <algorithm>
#include <array>
#include <clocale>
#include <cstring>

#include "ingame/process.hpp"

extern "C" {
int* __real___errno_location();
locale_t __real___newlocale(int categories, const char* name, locale_t base);
int* tickrec_sync_errno();  // In enter.S.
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
constinit __locale_struct c_locale{};

}  // namespace

void copy_c_locale() {
  if (c_locale.__ctype_b != nullptr) return;
  c_locale = *__real___newlocale(LC_ALL_MASK, "C", nullptr);
  c_locale.__ctype_b = classes.copy(c_locale.__ctype_b);
  c_locale.__ctype_tolower = lower_case.copy(c_locale.__ctype_tolower);
  c_locale.__ctype_toupper = upper_case.copy(c_locale.__ctype_toupper);
}

extern "C" {

// Outside the world, a game may call any of libc, and only libc's own errno follows all of it.
int* __wrap___errno_location() {
  int* const own = tickrec_sync_errno();
  return own != nullptr && process.outside_depth == 0 ? own : __real___errno_location();
}

// Only libstdc++ uses this name, from its constructors on. It never frees or changes the C locale.
locale_t __wrap___newlocale(int categories, const char* name, locale_t base) {
  if (base != nullptr || std::strcmp(name, "C") != 0) {
    return __real___newlocale(categories, name, base);
  }
  copy_c_locale();
  return &c_locale;
}

const uint16_t** __wrap___ctype_b_loc() { return &c_locale.__ctype_b; }
const int32_t** __wrap___ctype_tolower_loc() { return &c_locale.__ctype_tolower; }
const int32_t** __wrap___ctype_toupper_loc() { return &c_locale.__ctype_toupper; }

}  // extern "C"
}  // namespace tickrec::ingame
