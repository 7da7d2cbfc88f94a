// fputwc() and its kin. libc's streams for the game's files have no wide side, and the standard
// ones are the server's too, so these go by way of bytes, as the C locale has them.
#include <cerrno>
#include <cstdarg>
#include <cstdio>
#include <cwchar>
#include <string>

#include "game/runtime/console.hpp"
#include "game/runtime/open_files.hpp"

REAL(fputwc);
REAL(fputws);
REAL(fgetwc);
REAL(fgetws);
REAL(ungetwc);
REAL(vfwprintf);

extern "C" int __real___isoc99_vfwscanf(FILE* stream, const wchar_t* format, va_list arguments);

namespace tickrec::ingame {
namespace {

bool goes_by_bytes(const FILE* stream) { return is_stand_in(stream) && is_playing_here(); }

// glibc too writes a question mark for what the locale lacks.
char narrow(wchar_t character) {
  const int byte = std::wctob(character);
  return byte == EOF ? '?' : static_cast<char>(byte);
}

std::string narrow(std::wstring_view text) {
  std::string bytes;
  for (const wchar_t character : text) bytes += narrow(character);
  return bytes;
}

bool put(std::wstring_view text, FILE* stream) {
  return std::fwrite(narrow(text).data(), 1, text.size(), stream) == text.size();
}

}  // namespace

extern "C" {

wint_t __wrap_fputwc(wchar_t character, FILE* stream) {
  if (!goes_by_bytes(stream)) return __real_fputwc(character, stream);
  return std::fputc(narrow(character), stream) == EOF ? WEOF : character;
}
ALIAS(putwc, fputwc);
ALIAS(fputwc_unlocked, fputwc);
ALIAS(putwc_unlocked, fputwc);

wint_t __wrap_putwchar(wchar_t character) { return __wrap_fputwc(character, stdout); }
ALIAS(putwchar_unlocked, putwchar);

int __wrap_fputws(const wchar_t* text, FILE* stream) {
  if (!goes_by_bytes(stream)) return __real_fputws(text, stream);
  return put(text, stream) ? 1 : EOF;
}
ALIAS(fputws_unlocked, fputws);

wint_t __wrap_fgetwc(FILE* stream) {
  if (!goes_by_bytes(stream)) return __real_fgetwc(stream);
  const int byte = std::fgetc(stream);
  if (byte == EOF || std::btowc(byte) != WEOF) return std::btowc(byte);
  std::ungetc(byte, stream);
  errno = EILSEQ;
  return WEOF;
}
ALIAS(getwc, fgetwc);
ALIAS(fgetwc_unlocked, fgetwc);
ALIAS(getwc_unlocked, fgetwc);

wint_t __wrap_ungetwc(wint_t character, FILE* stream) {
  if (!goes_by_bytes(stream)) return __real_ungetwc(character, stream);
  return std::ungetc(std::wctob(character), stream) == EOF ? WEOF : character;
}

wchar_t* __wrap_fgetws(wchar_t* to, int size, FILE* stream) {
  if (!goes_by_bytes(stream)) return __real_fgetws(to, size, stream);
  int count = 0;
  for (wint_t next = 0; count < size - 1 && next != L'\n';
       to[count++] = static_cast<wchar_t>(next)) {
    next = __wrap_fgetwc(stream);
    if (next == WEOF) break;
  }
  if (count == 0 && size != 1) return nullptr;
  to[count] = L'\0';
  return to;
}
ALIAS(fgetws_unlocked, fgetws);

wchar_t* __wrap___fgetws_chk(wchar_t* to, size_t /*room*/, int size, FILE* stream) {
  return __wrap_fgetws(to, size, stream);
}
ALIAS(__fgetws_unlocked_chk, __fgetws_chk);

// vswprintf() does not say how much room it needs.
int __wrap_vfwprintf(FILE* stream, const wchar_t* format, va_list arguments) {
  if (!goes_by_bytes(stream)) return __real_vfwprintf(stream, format, arguments);
  constexpr size_t kFirstRoom = 256, kMostRoom = 16 << 20;
  const int games_errno = errno;
  for (std::wstring text(kFirstRoom, L'\0'); text.size() <= kMostRoom;
       text.resize(2 * text.size())) {
    va_list copy;
    va_copy(copy, arguments);
    errno = 0;
    const int length = std::vswprintf(text.data(), text.size(), format, copy);
    va_end(copy);
    if (length < 0 && errno == EILSEQ) break;
    errno = games_errno;
    if (length >= 0) return put({text.data(), static_cast<size_t>(length)}, stream) ? length : -1;
  }
  return -1;
}

int __wrap___vfwprintf_chk(FILE* stream, int /*checks*/, const wchar_t* format, va_list arguments) {
  return __wrap_vfwprintf(stream, format, arguments);
}

int __wrap_vwprintf(const wchar_t* format, va_list arguments) {
  return __wrap_vfwprintf(stdout, format, arguments);
}

int __wrap___vwprintf_chk(int /*checks*/, const wchar_t* format, va_list arguments) {
  return __wrap_vwprintf(format, arguments);
}

int __wrap_fwprintf(FILE* stream, const wchar_t* format, ...) {
  RETURN_WITH_ARGUMENTS(__wrap_vfwprintf(stream, format, arguments));
}

int __wrap___fwprintf_chk(FILE* stream, int /*checks*/, const wchar_t* format, ...) {
  RETURN_WITH_ARGUMENTS(__wrap_vfwprintf(stream, format, arguments));
}

int __wrap_wprintf(const wchar_t* format, ...) {
  RETURN_WITH_ARGUMENTS(__wrap_vwprintf(format, arguments));
}

int __wrap___wprintf_chk(int /*checks*/, const wchar_t* format, ...) {
  RETURN_WITH_ARGUMENTS(__wrap_vwprintf(format, arguments));
}

// A format means the same to both.
int __wrap___isoc99_vfwscanf(FILE* stream, const wchar_t* format, va_list arguments) {
  if (!goes_by_bytes(stream)) return __real___isoc99_vfwscanf(stream, format, arguments);
  return std::vfscanf(stream, narrow(format).c_str(), arguments);
}
ALIAS(__isoc23_vfwscanf, __isoc99_vfwscanf);

int __wrap___isoc99_fwscanf(FILE* stream, const wchar_t* format, ...) {
  RETURN_WITH_ARGUMENTS(__wrap___isoc99_vfwscanf(stream, format, arguments));
}
ALIAS(__isoc23_fwscanf, __isoc99_fwscanf);

}  // extern "C"
}  // namespace tickrec::ingame
