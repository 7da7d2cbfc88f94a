#include "game/loader/import_rules.hpp"

#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "game/runtime/leftovers.hpp"
#include "game/runtime/thread_table.hpp"

namespace tickrec::game {
namespace {

// No pattern here has a wildcard, so nothing that a later libc adds is taken on trust.
constexpr std::string_view kReproducible =
    // Functions of their arguments and the C locale, in which every step runs.
    "?(w)mem@(cpy|pcpy|move|set|chr|cmp) mem@(rchr|mem|ccpy) rawmemchr b@(cmp|copy|zero) "
    "explicit_bzero ?(r)index swab ffs?(l|ll) "
    "@(str|wcs)@(?(n)len|?(n)cpy|?(n)cat|l@(cpy|cat)|?(n)cmp|?(r)chr|chrnul|?(c)spn|pbrk|str) "
    "@(str|wcs)@(?(n)casecmp|coll|xfrm)?(_l) @(st|wc)p?(n)cpy str@(casestr|sep|tok_r|verscmp) "
    "wcstok "
    "@(str|wcs)to@(d|f|ld|l|ll|ul|ull)?(_l) @(str|wcs)to@(i|u)max ato@(f|i|l|ll) "
    "strfrom@(d|f|l|f128) strtof128 "
    "?(v)s?(n|w)printf ?(v)s?(w)scanf xpg_strerror_r "
    "is?(w)@(alnum|alpha|blank|cntrl|digit|graph|lower|print|punct|space|upper|xdigit)?(_l) "
    "to?(w)@(lower|upper)?(_l) @(is|to)ascii btowc wctob mbsinit mb?(r)len mb?(r)towc wc?(r)tomb "
    "mbs?(r|nr)towcs wcs?(r|nr)tombs ctype_get_mb_cur_max "
    "?(l|ll|imax)@(abs|div) @(hton|ntoh)@(s|l) difftime asctime_r rand_r @(e|n|j)rand48 "
    "@(alpha|version)sort?(64) ?(xpg_)basename getpagesize sig@(empty|fill|add|del)set "
    "sigismember libc_current_sigrt@(min|max) sched_cpucount wc?(s)width "
    "inet_@(ntop|pton|aton|addr) "
    // These give nothing back.
    "@(open|close|?(v)sys)log "
    // Maths that has one right answer. The rest of float and double maths is linked into a game.
    "@(ceil|floor|trunc|round|roundeven|rint|nearbyint|?(l)l@(rint|round))?(f|l) "
    "@(fabs|copysign|fmod|remainder|drem|remquo|modf|frexp|ldexp|scalb?(l)n|?(i)logb)?(f|l) "
    "@(fmin|fmax|fdim|next@(after|toward|up|down)|nan|creal|cimag|conj|cproj)?(f|l) sqrtl fmal "
    "@(isnan|isinf|finite|fpclassify|signbit|issignaling)?(f|l) fe@(get|set)round "
    // Streams. A game's standard input is empty, and what it reads from a file is recorded.
    "?(v)?(f)?(w)printf perror put?(w)char?(_unlocked) puts f@(write|read|flush)?(_unlocked) "
    "?(f)@(put|get)?(w)c?(_unlocked) f@(put|get)?(w)s?(_unlocked) unget?(w)c ?(v)f?(w)scanf "
    "overflow uflow @(feof|ferror|clearerr|fileno)?(_unlocked) f?(un)lockfile fclose "
    "set?(v|line)buf "
    // Locks, which a step's one thread always gets.
    "pthread_mutex_@(init|destroy|lock|trylock|unlock) pthread_mutexattr_@(init|destroy|settype) "
    "pthread_rwlock_@(init|destroy|?(try)@(rd|wr)lock|unlock) sched_yield "
    "pthread_spin_@(init|destroy|lock|trylock|unlock) "
    "pthread_cond_@(init|destroy|signal|broadcast) "
    // These end the process, or the runtime logs that they did not.
    "abort raise ?(quick_)exit Exit assert_fail stack_chk_fail cxa_pure_virtual "
    // The compiler's and libstdc++'s plumbing.
    "tls_get_addr cxa_finalize cxa_thread_atexit_impl gmon_start__ ITM_?(de)registerTMCloneTable "
    "?(d)gettext tickrec_assets ZNKSt5ctypeIcE1@(3_M_widen|4_M_narrow)_initEv "
    "ZNSt6locale7classicEv ZNSt8ios_base4InitC1Ev ZSt9use_facetISt5ctypeIcEERKT_RKSt6locale";

// libstdc++ calls these under names of its own, with the C locale, and keeps the addresses that
// they return to itself.
constexpr std::string_view kReproducibleInLibstdcxx =
    "__@(dup|free|use)locale __nl_langinfo_l __?(is)wctype_l __@(str|wcs)ftime_l "
    "__pthread_key_create";

// The runtime stands in front of these, and calls libc's only where that is harmless.
constexpr std::string_view kWrapped =
    "@(m|c|re)alloc free memalign malloc_usable_size std@(in|out|err) errno_location pthread_once "
    "@(new|free)locale strerror gmtime_r timegm dl_find_object ?(sig)@(set|long)jmp "
    "@(get|set|swap|make)context qsort?(_r)";

// So it does with these, but only in a build that has the symbol.
struct WrappedLately {
  std::string_view symbol;
  std::string_view imports;
};
constexpr std::array kWrappedLately{
    WrappedLately{"tickrec_prepare_streams", "uselocale fma?(f) @(str|wcs)ftime f?(re)open?(64)"},
    // A server's own threads are the runtime's. libc only has their attributes.
    WrappedLately{
        ingame::kThreadsSymbol,
        "pthread_@(create|join|detach|self|exit|setname_np|key_@(create|delete)) "
        "pthread_[gs]etspecific pthread_mutex_@(timed|clock)lock "
        "pthread_rwlock_@(timed|clock)@(rd|wr)lock pthread_cond_?(timed|clock)wait "
        "pthread_barrier_@(init|destroy|wait) "
        "pthread_?(cond|rwlock|barrier)attr_@(init|destroy) pthread_attr_setstacksize "
        "pthread_attr_[gs]et@(detachstate|guardsize|scope|inheritsched) "
        "pthread_attr_[gs]etsched@(param|policy) pthread_condattr_[gs]etclock "
        "pthread_mutexattr_@(gettype|[gs]etrobust|[gs]etprotocol) pthread_rwlockattr_[gs]etkind_np "
        "pthread_@(mutex|cond|rwlock)attr_[gs]etpshared "
        "sem_@(init|destroy|getvalue|post|?(try|clock)wait) clock_nanosleep prctl "
        "syscall"},
    WrappedLately{"tickrec_shared_pages", "msync"},
    WrappedLately{"__wrap_strptime", "strptime"},
    WrappedLately{"__wrap_statfs", "statfs"},
    WrappedLately{"__wrap_fstatfs", "fstatfs"},
    WrappedLately{"__wrap_fstatvfs", "fstatvfs"},
    WrappedLately{"tickrec_ask_loader", "m@(map?(64)|unmap|remap|protect|advise)"},
    WrappedLately{
        "tickrec_open_files",
        "openat close ?(p)@(read|write) writev lseek fsync ?(f|l)stat access mkdir unlink "
        "rmdir rename ?(fd)opendir @(read|rewind|close)dir dirfd fdopen getdelim "
        "IO_un_link fopencookie fpurge fpending f@(seek|tell)?(o|o64) f@(get|set)pos?(64) rewind "
        "clock_gettime localtime_r mktime tzset getrandom"},
    WrappedLately{
        ingame::Leftovers::kWatcherSymbol,
        "@(fstat|faccess|mkdir|unlink|rename|fchmod|readlink)at ?(f)@(truncate|chdir) fchmod readv "
        "vdprintf sendfile fcntl dup?(2) flock ioctl isatty glob fnmatch getcwd realpath statvfs "
        "?(secure_)getenv @(set|unset|put)env sysconf uname get?(p)pid get?(e)@(uid|gid) nanosleep "
        "setlocale ?(sym)link p@(read|write)v posix_f@(allocate|advise) @(tell|seek)dir umask "
        "gettid"},
};

constexpr std::string_view kRuntimesOwn =
    "m@(map|unmap|protect|advise) dl_iterate_phdr fnmatch fopencookie syscall secure_getenv "
    "uselocale nl_langinfo iconv?(_open|_close) bind_textdomain_codeset "
    // The unwinder of g++ 13, for code that another thread registers.
    "pthread_cond_wait "
    // File streams, and those in step with stdio.
    "read write?(v) lseek64 fstat?(64) ioctl poll fseeko64 ftello64";

constexpr std::array kHazards{
    Hazard{"clock", "reads a clock",
           "Count steps instead, or have the server pass the time in as an action.",
           "clock_gettime gettimeofday timespec_get ftime times getrusage sysinfo"},
    Hazard{
        "random", "uses a random source that is not in the world",
        "Keep a generator, such as std::mt19937, in the world, and seed it from the room's seed.",
        "getrandom getentropy arc4random* ?(s)rand?(om) ?rand48 strfry"},
    Hazard{"thread", "starts a thread or a process, or depends on one",
           "Do the work in the server, and pass its result in as an action.",
           "pthread_* thrd_* sem_* clone ?(v)fork posix_spawn* system popen timer_create"},
    Hazard{
        "maths", "uses maths whose result depends on the processor",
        "Use float or double, and build with this SDK, which links their functions into the game.",
        "?(c)@(?(a)@(sin|cos|tan)?(h)|exp*|log*|pow|sqrt)?(f|l|f128) @(atan2|sincos|cbrt|hypot)l "
        "@(erf?(c)|?(l|t)gamma|[jy][01n]|fma|cabs|carg)?(f|l)?(_r) fe@(get|set|test|hold)* ZGV*"},
    Hazard{"input", "uses files or sockets",
           "Read files with fopen() or open(), and pass all other input in as actions.",
           "?(f|fd|fre)open* ?(f|l)stat?(64) access ?(p)@(read|write)* close recv* send* socket "
           "dlopen ?(v)scanf getchar"},
    Hazard{
        "machine", "reads the state of its process or machine",
        "Pass what it needs in the room's config.",
        "?(secure_)getenv environ get?(p)pid gettid get?(e)uid gethostname getauxval sched_getcpu "
        "sysconf get_nprocs ?(set|use)locale @(local|c|mk|strf|wcsf)time* tz* syscall"},
    Hazard{"memory", "gets memory that is outside the world",
           "Use malloc or new for anything that a later step reads.",
           "mmap?(64) ?(s)brk ?(p)valloc ?(v)asprintf get@(line|delim) open_memstream wcsdup"},
    Hazard{"import", "imports what is not known to give the same result everywhere",
           "Do without it, or link a version of your own into the game.", "*"},
};

bool matches(std::string_view name, std::string_view patterns) {
  const std::string text(name);
  return std::ranges::any_of(std::views::split(patterns, ' '), [&](const auto& pattern) {
    return fnmatch(std::string(pattern.begin(), pattern.end()).c_str(), text.c_str(),
                   FNM_EXTMATCH) == 0;
  });
}

// Headers turn one function into __NAME_chk, __isoc99_NAME and the like.
std::string_view plain_name(std::string_view name) {
  while (name.starts_with('_')) name.remove_prefix(1);
  for (const std::string_view prefix : {"isoc99_", "isoc23_"}) {
    if (name.starts_with(prefix)) name.remove_prefix(prefix.size());
  }
  constexpr std::string_view kChecked = "_chk";
  if (name.ends_with(kChecked)) name.remove_suffix(kChecked.size());
  return name;
}

}  // namespace

std::span<const Hazard> hazards() { return kHazards; }

const Hazard* hazard_of(std::string_view import, const elf::File& library) {
  const std::string_view name = plain_name(import);
  if (matches(name, kReproducible) || matches(name, kWrapped) ||
      matches(import, kReproducibleInLibstdcxx) ||
      std::ranges::any_of(kWrappedLately, [&](const WrappedLately& wrapped) {
        return matches(name, wrapped.imports) && library.symbol_named(wrapped.symbol) != nullptr;
      })) {
    return nullptr;
  }
  return &*std::ranges::find_if(
      kHazards, [&](const Hazard& hazard) { return matches(name, hazard.imports); });
}

bool is_runtimes_own(std::string_view import) { return matches(import, kRuntimesOwn); }

}  // namespace tickrec::game
