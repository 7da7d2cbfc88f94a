#include "game/runtime/import_traits.hpp"

#include <fnmatch.h>

#include <algorithm>
#include <initializer_list>

#include "game/runtime/gates.h"

namespace tickrec::ingame {
namespace {

constexpr uint64_t kInteger = NO_RDX | NO_XMM0 | NO_XMM1;  // Or a pointer.
constexpr uint64_t kFloat = NO_RAX | NO_RDX | NO_XMM1;
constexpr uint64_t kNothing = kInteger | kFloat;

bool matches(const char* text, std::initializer_list<const char*> patterns) {
  return std::ranges::any_of(
      patterns, [&](const char* pattern) { return fnmatch(pattern, text, FNM_EXTMATCH) == 0; });
}

// The first rule that fits is the one.
uint64_t traits_in_glibc(const char* name) {
  const auto is = [name](std::initializer_list<const char*> patterns) {
    return matches(name, patterns);
  };
  if (is({"memcmp", "bcmp", "wmemcmp", "wcscmp", "wcsncmp"})) return QUICK | SIGN_ONLY;
  if (is({"?(w)mem@(cpy|move|set|chr)?(_chk)", "str@(?(n)len|?(n)cmp|?(r)chr)"})) return QUICK;
  if (is({"@(str|wcs)to[df]*", "atof", "difftime",
          "@(ceil|floor|trunc|round|rint|nearbyint|sqrt|fabs|copysign|fmod|remainder|remquo|modf|"
          "frexp|ldexp|scalbn|scalbln|logb|fmin|fmax|fdim|fma|nextafter|nan)?(f)"}))
    return FEW_ARGUMENTS | kFloat;
  if (is({"free", "?(explicit_)bzero", "@(str|wcs)told*", "freelocale"}))
    return FEW_ARGUMENTS | kNothing;
  if (is({"?(v)s?(n|w)printf*", "?(v)syslog*"})) return kInteger | NO_STREAMS;
  if (is({"strfmon*", "strfrom*", "*printf*", "*scanf*", "?(f)put[sc]*", "f@(write|flush)*"}))
    return kInteger;
  if (is({"?(w)mem*", "str*", "stp*", "wcs*", "mb*", "ato[il]*", "isw*", "is@(al|dig|low|upp|spa)*",
          "to@(w|up|lo)*", "?(l)l@(round|rint)?(f)", "?(new|use|dup)locale", "pthread_*",
          "dl_find_object", "@(m|c|re)alloc", "?(d)gettext"}))
    return FEW_ARGUMENTS | kInteger;
  if (is({"perror", "rewind", "clearerr*", "set?(line)buf", "f?(un)lockfile", "tzset",
          "srand?(om|48)"}))
    return kNothing;
  // Only the divisions and the complex functions return two values.
  return (is({"*div"}) ? 0 : NO_RDX) | (is({"c*"}) ? 0 : NO_XMM1);
}

// Those that jobs call often. Leaving one out costs only their waiting for each other.
bool is_pure(const char* name, uint64_t traits) {
  return traits == (FEW_ARGUMENTS | kFloat) ||
         matches(name, {"?(w)mem*", "str@(?(n)@(cpy|cat|casecmp)|str|?(c)spn|pbrk|to?(u)l*)?(_chk)",
                        "ato[il]*", "?(l)l@(round|rint)?(f)", "?(v)snprintf*", "dl_find_object"});
}

}  // namespace

bool can_pass_gate(const char* name) {
  return !matches(name, {"*setjmp*", "*longjmp*", "*@(get|set|swap|_f)context", "*vfork", "*mcount",
                         "__fentry__"});
}

uint64_t traits_of(const char* name, const char* library_path) {
  if (!matches(library_path, {"*/lib[cm].so.6", "*/ld-linux-x86-64.so.2"})) return 0;
  while (*name == '_') ++name;
  uint64_t traits = traits_in_glibc(name);
  if (matches(name, {"perror", "@(open|close|?(v)sys)log?(_chk)", "@(str|wcs)ftime?(_l)"}))
    traits |= KEEPS_ERRNO;
  return is_pure(name, traits) ? traits | PURE : traits;
}

}  // namespace tickrec::ingame
