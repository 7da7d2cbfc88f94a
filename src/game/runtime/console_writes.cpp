// printf() and its kin. A write to stdout or stderr always seems to succeed, since a room's output
// may be closed or on a full disk where its re-run's is not.
#include <cerrno>
#include <cstdarg>
#include <cstdio>
#include <cstring>

#include "game/runtime/console.hpp"
#include "game/runtime/process.hpp"

REAL(vprintf);
REAL(vfprintf);
REAL(puts);
REAL(putchar);
REAL(fputs);
REAL(fputc);
REAL(fwrite);
REAL(fflush);
REAL(__overflow);

extern "C" {
int __real___vprintf_chk(int checks, const char* format, va_list arguments);
int __real___vfprintf_chk(FILE* stream, int checks, const char* format, va_list arguments);
}

namespace tickrec::ingame {
namespace {

// Nothing here depends on what `write` gives, so a failure leaves the same stack too.
template <typename Result>
Result hide_outcome(bool is_to_console, Result success, auto write) {
  if (!is_to_console || !must_be_reproducible()) return write();
  const int games_errno = errno;
  write();
  errno = games_errno;
  return success;
}

int print(bool is_to_console, const char* format, va_list arguments, auto write) {
  if (!is_to_console || !must_be_reproducible()) return write(arguments);
  va_list copy;
  va_copy(copy, arguments);
  hide_outcome(true, 0, [&] { return write(copy); });
  va_end(copy);
  va_copy(copy, arguments);  // Over the first, which has got as far as the write did.
  const int length = std::vsnprintf(nullptr, 0, format, copy);
  va_end(copy);
  return length;
}

int as_byte(int character) { return static_cast<unsigned char>(character); }

}  // namespace

extern "C" {

int __wrap_vprintf(const char* format, va_list arguments) {
  return print(true, format, arguments, [&](va_list list) { return __real_vprintf(format, list); });
}

int __wrap___vprintf_chk(int checks, const char* format, va_list arguments) {
  return print(true, format, arguments,
               [&](va_list list) { return __real___vprintf_chk(checks, format, list); });
}

int __wrap_vfprintf(FILE* stream, const char* format, va_list arguments) {
  return print(is_console(stream), format, arguments,
               [&](va_list list) { return __real_vfprintf(stream, format, list); });
}

int __wrap___vfprintf_chk(FILE* stream, int checks, const char* format, va_list arguments) {
  return print(is_console(stream), format, arguments,
               [&](va_list list) { return __real___vfprintf_chk(stream, checks, format, list); });
}

int __wrap_printf(const char* format, ...) {
  RETURN_WITH_ARGUMENTS(__wrap_vprintf(format, arguments));
}

int __wrap___printf_chk(int checks, const char* format, ...) {
  RETURN_WITH_ARGUMENTS(__wrap___vprintf_chk(checks, format, arguments));
}

int __wrap_fprintf(FILE* stream, const char* format, ...) {
  RETURN_WITH_ARGUMENTS(__wrap_vfprintf(stream, format, arguments));
}

int __wrap___fprintf_chk(FILE* stream, int checks, const char* format, ...) {
  RETURN_WITH_ARGUMENTS(__wrap___vfprintf_chk(stream, checks, format, arguments));
}

// Each of these gives what glibc's does when it succeeds.

int __wrap_puts(const char* text) {
  const int length = static_cast<int>(std::strlen(text)) + 1;
  return hide_outcome(true, length, [&] { return __real_puts(text); });
}

int __wrap_putchar(int character) {
  return hide_outcome(true, as_byte(character), [&] { return __real_putchar(character); });
}
ALIAS(putchar_unlocked, putchar);

int __wrap_fputs(const char* text, FILE* stream) {
  return hide_outcome(is_console(stream), 1, [&] { return __real_fputs(text, stream); });
}
ALIAS(fputs_unlocked, fputs);

int __wrap_fputc(int character, FILE* stream) {
  return hide_outcome(is_console(stream), as_byte(character),
                      [&] { return __real_fputc(character, stream); });
}
ALIAS(putc, fputc);
ALIAS(fputc_unlocked, fputc);
ALIAS(putc_unlocked, fputc);

// The inline putc_unlocked() calls it.
int __wrap___overflow(FILE* stream, int character) {
  return hide_outcome(is_console(stream), as_byte(character),
                      [&] { return __real___overflow(stream, character); });
}

size_t __wrap_fwrite(const void* from, size_t size, size_t count, FILE* stream) {
  return hide_outcome(is_console(stream), size > 0 ? count : 0,
                      [&] { return __real_fwrite(from, size, count, stream); });
}
ALIAS(fwrite_unlocked, fwrite);

int __wrap_fflush(FILE* stream) {
  if (stream == nullptr) flush_files();
  return hide_outcome(stream == nullptr || is_console(stream), 0,
                      [&] { return __real_fflush(stream); });
}
ALIAS(fflush_unlocked, fflush);

}  // extern "C"
}  // namespace tickrec::ingame
