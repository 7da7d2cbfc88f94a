// err(), warn() and error(). libc's would print tickrec's name, and end the room's process.
#include <cerrno>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>

namespace tickrec::ingame {
namespace {

// With an `error` of 0, no reason is given.
void complain(const char* program, int error, const char* format, va_list arguments) {
  std::fprintf(stderr, "%s: ", program);
  if (format != nullptr) std::vfprintf(stderr, format, arguments);
  if (error != 0) std::fprintf(stderr, format != nullptr ? ": %s" : "%s", std::strerror(error));
  std::fputc('\n', stderr);
}

}  // namespace

#define COMPLAIN(program, error)               \
  va_list arguments;                           \
  va_start(arguments, format);                 \
  complain(program, error, format, arguments); \
  va_end(arguments)

extern "C" {

void __wrap_warn(const char* format, ...) { COMPLAIN(program_invocation_short_name, errno); }
void __wrap_warnx(const char* format, ...) { COMPLAIN(program_invocation_short_name, 0); }

void __wrap_err(int code, const char* format, ...) {
  COMPLAIN(program_invocation_short_name, errno);
  std::exit(code);
}

void __wrap_errx(int code, const char* format, ...) {
  COMPLAIN(program_invocation_short_name, 0);
  std::exit(code);
}

void __wrap_error(int code, int error, const char* format, ...) {
  COMPLAIN(program_invocation_name, error);
  if (code != 0) std::exit(code);
}

}  // extern "C"
}  // namespace tickrec::ingame
