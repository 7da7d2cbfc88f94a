// What each function of glibc writes through its arguments. Marking too much costs only time.
#include "game/loader/import_writes.hpp"

#include <algorithm>
#include <cstdarg>
#include <cstdio>
#include <cstring>
#include <string>

#include "game/loader/marked_code.hpp"
#include "game/runtime/cards.hpp"

namespace tickrec::game {
namespace {

// Names have no leading underscores here, and a space on either side.
constexpr std::string_view kReaders =
    " abs labs llabs div ldiv lldiv "
    "errno_location cxa_finalize cxa_thread_atexit_impl getenv secure_getenv getauxval "
    "getpid getppid gettid sysconf getpagesize rand random srand srandom drand48 lrand48 mrand48 "
    "srand48 arc4random arc4random_uniform difftime sched_yield pthread_self "
    "pthread_getspecific pthread_setspecific dl_iterate_phdr fnmatch "
    // Outside the world: the game's own heap has other names.
    "malloc calloc realloc memalign free malloc_usable_size "
    "memchr memrchr rawmemchr memmem memcmp bcmp strlen strnlen strchr strrchr strchrnul strcmp "
    "strncmp strcasecmp strncasecmp strcasestr strstr strspn strcspn strpbrk strcoll strcoll_l "
    "strerror strsignal atoi atol atoll atof wcslen wcsnlen wcscmp wcsncmp wcschr wcscoll "
    "wcscoll_l wmemchr wmemcmp btowc wctob ctype_get_mb_cur_max isalnum isalpha isblank iscntrl "
    "isdigit isgraph islower isprint ispunct isspace isupper isxdigit tolower toupper towlower "
    "towupper towlower_l towupper_l iswctype iswctype_l wctype wctype_l newlocale duplocale "
    "freelocale uselocale nl_langinfo nl_langinfo_l gettext dgettext bind_textdomain_codeset "
    "iswalnum iswalpha iswblank iswcntrl iswdigit iswgraph iswlower iswprint iswpunct iswspace "
    "iswupper iswxdigit wcsrchr wcsstr wcscasecmp wcsncasecmp "
    "iconv_open iconv_close fegetround fesetround feclearexcept fetestexcept feraiseexcept "
    // A stream's buffer is outside the world, unless a function that is not listed here moved it.
    "fopen freopen fclose fflush fileno feof ferror clearerr fseek fseeko64 ftell ftello64 rewind "
    "flockfile funlockfile fputc putc putchar fputs puts fwrite perror putwc fgetc getc getchar "
    "getwc ungetc ungetwc uflow overflow write writev close lseek lseek64 isatty fopencookie "
    "inet_addr wcwidth wcswidth sched_cpucount libc_current_sigrtmin libc_current_sigrtmax "
    "sigismember basename alphasort alphasort64 versionsort versionsort64 "
    "IO_un_link fpurge fpending fseeko ftello fsetpos fsetpos64 fputc_unlocked putc_unlocked "
    "fputs_unlocked "
    "fwrite_unlocked fflush_unlocked fgetc_unlocked getc_unlocked feof_unlocked ferror_unlocked ";

// Each may also end in f or l.
constexpr std::string_view kPureMaths =
    " acos acosh asin asinh atan atan2 atanh cbrt ceil copysign cos cosh cproj erf erfc exp exp2 "
    "expm1 fabs fdim floor fma fmax fmin fmod hypot ilogb isinf isnan finite ldexp llrint llround "
    "log log10 log1p log2 logb lrint lround nan nearbyint nextafter nexttoward pow remainder rint "
    "round scalbln scalbn sin sinh sqrt tan tanh trunc ";

// The runtime uses glibc's jumps only on other threads than the game's. It asks for the functions
// of libstdc++, which a server may have, only as it loads.
constexpr std::string_view kHarmlessWithoutGate =
    " stdin stdout stderr environ signgam tls_get_addr pthread_key_create cxa_pure_virtual "
    "gmon_start__ ITM_registerTMCloneTable ITM_deregisterTMCloneTable setjmp sigsetjmp longjmp "
    "siglongjmp longjmp_chk ZNSt8ios_base4InitC1Ev ZNSt6locale7classicEv "
    "ZSt9use_facetISt5ctypeIcEERKT_RKSt6locale ZNKSt5ctypeIcE13_M_widen_initEv "
    "ZNKSt5ctypeIcE14_M_narrow_initEv ";

// No structure that one of these functions fills is larger.
constexpr uint64_t kStructureBytes = 256;

const char* text(uint64_t address) { return reinterpret_cast<const char*>(address); }

template <size_t... kArguments>
void structures(const ImportCall& call) {
  (mark_in_world(call[kArguments], kStructureBytes), ...);
}

template <size_t kTo, size_t kCount, size_t kElementBytes = 1>
void elements(const ImportCall& call) {
  mark_in_world(call[kTo], std::min(call[kCount], UINT64_MAX / kElementBytes) * kElementBytes);
}

template <size_t kSize, size_t kCount>
void records(const ImportCall& call) {
  uint64_t bytes = 0;
  mark_in_world(call[0],
                __builtin_mul_overflow(call[kSize], call[kCount], &bytes) ? UINT64_MAX : bytes);
}

template <size_t kRoom>
void line(const ImportCall& call) {
  mark_in_world(call[0], std::max(static_cast<int>(call[kRoom]), 0));
}

// Beyond marking, unless the arguments all lead outside the world.
template <size_t... kArguments>
void anything_at(const ImportCall& call) {
  if ((cards::is_in_world(call[kArguments]) || ...)) cards::mark_unseen();
}

void copied_text(const ImportCall& call) {
  if (cards::is_in_world(call[0])) mark_in_world(call[0], std::strlen(text(call[1])) + 1);
}

template <bool kHasLimit>
void appended_text(const ImportCall& call) {
  if (!cards::is_in_world(call[0])) return;
  const size_t length = kHasLimit ? strnlen(text(call[1]), call[2]) : std::strlen(text(call[1]));
  mark_in_world(call[0] + std::strlen(text(call[0])), length + 1);
}

void token(const ImportCall& call) {
  const uint64_t rest = call[0] != 0 ? call[0] : *reinterpret_cast<const uint64_t*>(call[2]);
  if (cards::is_in_world(rest)) {
    const size_t skipped = std::strspn(text(rest), text(call[1]));
    mark_in_world(rest + skipped + std::strcspn(text(rest + skipped), text(call[1])), 1);
  }
  structures<2>(call);
}

enum Rest { kVariadic, kList };  // How the values come that follow a format.

template <size_t kFormat, Rest kRest>
void start_values(const ImportCall& call, va_list values) {
  struct {
    uint32_t next_integer, next_vector;
    const void *on_stack, *registers;
  } const variadic{8 * (kFormat + 1), sizeof call.integers, call.on_stack, &call};
  static_assert(sizeof variadic == sizeof(va_list));
  const void* list = &variadic;
  if constexpr (kRest == kList) list = text(call[kFormat + 1]);
  std::memcpy(values, list, sizeof(va_list));
}

// Only %n writes through one of the values.
template <size_t kFormat>
void printed(const ImportCall& call) {
  for (const char* next = text(call[kFormat]); next != nullptr && *next != '\0';) {
    if (*next++ != '%') continue;
    next += std::strspn(next, "0123456789$*.#-+ 'IhlqLjzZt");
    if (*next == 'n' || *next == 'w') cards::mark_unseen();  // %w32n is one too.
    if (*next == '%') ++next;
  }
}

template <size_t kFormat, Rest kRest, bool kHasLimit>
void printed_to_text(const ImportCall& call) {
  printed<kFormat>(call);
  if (!cards::is_in_world(call[0])) return;
  if (kHasLimit && call[1] <= ingame::kPageBytes) return mark_in_world(call[0], call[1]);
  va_list values;
  start_values<kFormat, kRest>(call, values);
  // NOLINTNEXTLINE(clang-analyzer-valist.Uninitialized)
  const int length = std::vsnprintf(nullptr, 0, text(call[kFormat]), values);
  length >= 0 ? mark_in_world(call[0], length + uint64_t{1}) : cards::mark_unseen();
}

// Every value is a pointer, and there are no more of them than percent signs.
template <Rest kRest>
void scanned(const ImportCall& call) {
  va_list values;
  start_values<1, kRest>(call, values);
  for (const char letter : std::string_view(text(call[1]))) {
    // NOLINTNEXTLINE(clang-analyzer-valist.Uninitialized)
    if (letter == '%' && cards::is_in_world(va_arg(values, uint64_t))) cards::mark_unseen();
  }
}

struct Rule {
  std::string_view names;
  MarkWrites mark_writes;
};

constexpr std::array kRules = std::to_array<Rule>({
    {" memcpy memmove memset mempcpy strncpy stpncpy strxfrm strxfrm_l memcpy_chk memmove_chk "
     "memset_chk mempcpy_chk strncpy_chk stpncpy_chk ",
     elements<0, 2>},
    {" bzero explicit_bzero explicit_bzero_chk strftime strftime_l getentropy getrandom "
     "arc4random_buf ",
     elements<0, 1>},
    {" read read_chk pread pread64 strerror_r xpg_strerror_r bcopy ", elements<1, 2>},
    {" wmemcpy wmemmove wmemset wcsncpy wcsxfrm wcsxfrm_l wmemcpy_chk wmemmove_chk wmemset_chk ",
     elements<0, 2, sizeof(wchar_t)>},
    {" wcsftime wcsftime_l vswprintf ", elements<0, 1, sizeof(wchar_t)>},
    {" strcpy stpcpy strcpy_chk stpcpy_chk ", copied_text},
    {" strcat strcat_chk ", appended_text<false>},
    {" strncat strncat_chk ", appended_text<true>},
    {" strtok_r ", token},
    {" timegm mktime fegetenv feholdexcept rand_r erand48 nrand48 jrand48 "
     "sigemptyset sigfillset sigaddset sigdelset wctomb mbtowc frexp frexpf frexpl "
     "modf modff modfl remquo remquof remquol pthread_once pthread_mutex_init pthread_mutex_lock "
     "pthread_mutex_trylock pthread_mutex_unlock pthread_mutex_destroy pthread_mutexattr_init "
     "pthread_mutexattr_settype pthread_mutexattr_setrobust "
     "pthread_mutexattr_destroy pthread_rwlock_rdlock "
     "pthread_rwlock_wrlock pthread_rwlock_unlock pthread_key_create pthread_rwlock_init "
     "pthread_rwlock_destroy pthread_cond_init pthread_cond_destroy pthread_condattr_init "
     "pthread_condattr_setclock pthread_condattr_destroy pthread_attr_init pthread_attr_destroy "
     "pthread_attr_setdetachstate pthread_attr_setstacksize pthread_barrier_init pthread_spin_init "
     "pthread_spin_destroy sem_init sem_destroy ",
     structures<0>},
    {" strtod strtof strtold strtod_l strtof_l strtold_l strtol strtoll strtoul strtoull "
     "isoc23_strtol isoc23_strtoll isoc23_strtoul isoc23_strtoull gmtime_r localtime_r "
     "inet_aton asctime_r fgetpos fgetpos64 clock_gettime fstat fstat64 dl_find_object "
     "sem_getvalue pthread_condattr_getclock pthread_mutexattr_gettype "
     "pthread_mutexattr_getrobust pthread_rwlockattr_getkind_np "
     "pthread_attr_getdetachstate ",
     structures<1>},
    {" fstatat inet_ntop inet_pton strptime ", structures<2>},
    {" glob ", structures<3>},
    {" gettimeofday ", structures<0, 1>},
    {" wcrtomb ", structures<0, 2>},
    {" mbrtowc ", structures<0, 3>},
    {" fread fread_unlocked ", records<1, 2>},
    {" fread_chk fread_unlocked_chk ", records<2, 3>},
    {" fgets fgets_unlocked ", line<1>},
    {" fgets_chk fgets_unlocked_chk ", line<2>},
    {" setvbuf ",
     [](const ImportCall& call) {
       if (cards::is_in_world(call[1])) MarkedCode::remove();
     }},
    {" mbsrtowcs wcsrtombs ", anything_at<0, 1, 3>},
    {" mbsnrtowcs wcsnrtombs ", anything_at<0, 1, 4>},
    {" printf vprintf ", printed<0>},
    {" fprintf vfprintf dprintf printf_chk vprintf_chk ", printed<1>},
    {" fprintf_chk vfprintf_chk ", printed<2>},
    {" sprintf ", printed_to_text<1, kVariadic, false>},
    {" vsprintf ", printed_to_text<1, kList, false>},
    {" snprintf ", printed_to_text<2, kVariadic, true>},
    {" vsnprintf ", printed_to_text<2, kList, true>},
    {" sprintf_chk ", printed_to_text<3, kVariadic, false>},
    {" vsprintf_chk ", printed_to_text<3, kList, false>},
    {" snprintf_chk ", printed_to_text<4, kVariadic, true>},
    {" vsnprintf_chk ", printed_to_text<4, kList, true>},
    {" sscanf isoc99_sscanf isoc23_sscanf fscanf isoc99_fscanf isoc23_fscanf ", scanned<kVariadic>},
    {" vsscanf isoc99_vsscanf isoc23_vsscanf vfscanf isoc99_vfscanf isoc23_vfscanf ",
     scanned<kList>},
    {" mmap munmap mremap mprotect madvise ",
     [](const ImportCall& call) {
       if (cards::is_in_world(call[0])) MarkedCode::remove();
     }},
});

bool has(std::string_view names, std::string_view name) {
  name.remove_prefix(std::min(name.find_first_not_of('_'), name.size()));
  return names.find(' ' + std::string(name) + ' ') != std::string_view::npos;
}

}  // namespace

MarkWrites writes_of(std::string_view import) {
  const bool names_a_type = import.ends_with('f') || import.ends_with('l');
  if (has(kReaders, import) || has(kPureMaths, import) ||
      (names_a_type && has(kPureMaths, import.substr(0, import.size() - 1)))) {
    return nullptr;
  }
  for (const Rule& rule : kRules) {
    if (has(rule.names, import)) return rule.mark_writes;
  }
  return [](const ImportCall&) { MarkedCode::remove(); };
}

bool is_harmless_without_gate(std::string_view import) { return has(kHarmlessWithoutGate, import); }

}  // namespace tickrec::game
