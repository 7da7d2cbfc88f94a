// regcomp() and its kin. glibc's allocate outside the world, so musl's are linked in instead.
#include <regex.h>

#include <cstdint>
#include <cstdio>
#include <vector>

namespace tickrec::ingame {

// As musl lays them out.
struct MuslPattern {
  size_t groups;
  void* rest[7];
};
struct MuslMatch {
  int64_t begin, end;
};

extern "C" {

int __musl_regcomp(MuslPattern* pattern, const char* text, int flags);
int __musl_regexec(const MuslPattern* pattern, const char* text, size_t room, MuslMatch* matches,
                   int flags);
void __musl_regfree(MuslPattern* pattern);

int __wrap_regcomp(regex_t* pattern, const char* text, int flags) {
  MuslPattern compiled{};
  *pattern = {};
  if (const int failure = __musl_regcomp(&compiled, text, flags)) return failure;
  pattern->buffer = reinterpret_cast<re_dfa_t*>(new MuslPattern(compiled));
  pattern->re_nsub = compiled.groups;
  pattern->no_sub = (flags & REG_NOSUB) != 0 ? 1 : 0;
  return 0;
}

int __wrap_regexec(const regex_t* pattern, const char* text, size_t room, regmatch_t* matches,
                   int flags) {
  std::vector<MuslMatch> found(pattern->no_sub != 0 ? 0 : room);
  const int failure = __musl_regexec(reinterpret_cast<MuslPattern*>(pattern->buffer), text,
                                     found.size(), found.data(), flags);
  for (size_t group = 0; failure == 0 && group < found.size(); ++group) {
    matches[group] = {static_cast<regoff_t>(found[group].begin),
                      static_cast<regoff_t>(found[group].end)};
  }
  return failure;
}

void __wrap_regfree(regex_t* pattern) {
  auto* const compiled = reinterpret_cast<MuslPattern*>(pattern->buffer);
  if (compiled != nullptr) __musl_regfree(compiled);
  delete compiled;
  *pattern = {};
}

size_t __wrap_regerror(int failure, const regex_t* /*pattern*/, char* to, size_t room) {
  return std::snprintf(to, room,
                       failure == REG_NOMATCH ? "No match" : "Invalid regular expression") +
         1;
}

}  // extern "C"
}  // namespace tickrec::ingame
