// mkstemp() and its kin. They are made of calls that a room records, random bytes among them.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <span>
#include <string_view>

#include "game/runtime/open_files.hpp"

namespace tickrec::ingame {
namespace {

constexpr std::string_view kBlanks = "XXXXXX";
constexpr std::string_view kLetters =
    "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";
// There are 57 billion names, so this many are never all taken by chance.
constexpr int kMostAttempts = 100;

// Fills the blanks in until `make` finds the name free, and returns what it does.
int make_unique(char* name, int suffix_length, auto make) {
  const size_t length = std::strlen(name), tail = kBlanks.size() + suffix_length;
  if (suffix_length < 0 || length < tail ||
      !std::string_view(name + length - tail).starts_with(kBlanks)) {
    return to_int(-EINVAL);
  }
  for (int attempt = 0; attempt < kMostAttempts; ++attempt) {
    const std::span blanks(name + length - tail, kBlanks.size());
    arc4random_buf(blanks.data(), blanks.size());
    for (char& blank : blanks) blank = kLetters[static_cast<uint8_t>(blank) % kLetters.size()];
    if (const int made = make(); made >= 0 || errno != EEXIST) return made;
  }
  return -1;
}

}  // namespace

extern "C" {

int __wrap_mkostemps(char* name, int suffix_length, int flags) {
  flags = (flags & ~O_ACCMODE) | O_RDWR | O_CREAT | O_EXCL;
  return make_unique(name, suffix_length, [&] { return open(name, flags, S_IRUSR | S_IWUSR); });
}

int __wrap_mkstemps(char* name, int suffix) { return __wrap_mkostemps(name, suffix, 0); }
int __wrap_mkostemp(char* name, int flags) { return __wrap_mkostemps(name, 0, flags); }
int __wrap_mkstemp(char* name) { return __wrap_mkostemps(name, 0, 0); }

char* __wrap_mkdtemp(char* name) {
  return make_unique(name, 0, [&] { return mkdir(name, S_IRWXU); }) == 0 ? name : nullptr;
}

FILE* __wrap_tmpfile() {
  char name[] = P_tmpdir "/tmpfXXXXXX";
  const int descriptor = __wrap_mkstemp(name);
  if (descriptor < 0) return nullptr;
  unlink(name);
  return fdopen(descriptor, "w+");
}

ALIAS(mkostemps64, mkostemps);
ALIAS(mkstemps64, mkstemps);
ALIAS(mkostemp64, mkostemp);
ALIAS(mkstemp64, mkstemp);
ALIAS(tmpfile64, tmpfile);

}  // extern "C"
}  // namespace tickrec::ingame
