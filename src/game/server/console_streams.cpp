// getc(), fgets() and their kin, on stdin and on named pipes. std::cin and getline() end in these
// too. libc's own would have to wait among its frames, where no thread can be parked.
#include <unistd.h>

#include <cstdio>
#include <utility>

#include "game/runtime/process.hpp"
#include "game/server/console.hpp"
#include "game/server/named_pipes.hpp"

REAL(getc);
REAL(ungetc);
REAL(feof);
REAL(clearerr);
REAL(__uflow);
RUNTIME(fgets);
RUNTIME(fread);

namespace tickrec::ingame {
namespace {

int pushed_back_letter = EOF;
bool has_met_console_end = false;

bool is_console(FILE* stream) {
  return stream == stdin && is_in_thread() && fileno(stream) == STDIN_FILENO;
}

bool is_named_pipe(FILE* stream) {
  const int error = errno;
  const bool is_one = named_pipe_of(fileno(stream)) != nullptr;
  return errno = error, is_one;
}

bool may_wait(FILE* stream) { return is_console(stream) || is_named_pipe(stream); }

// It tries first, since the stream may have a letter that was pushed back.
int take_letter_of_pipe(FILE* stream) {
  while (OpenFile* const pipe = named_pipe_of(fileno(stream))) {
    const int flags = std::exchange(pipe->handle.flags, pipe->handle.flags | O_NONBLOCK);
    const int error = std::exchange(errno, 0), letter = __real_getc(stream);
    pipe->handle.flags = flags;
    if (letter == EOF && errno != 0 && (errno != EAGAIN || (flags & O_NONBLOCK) != 0)) break;
    if (std::exchange(errno, error) != EAGAIN || letter != EOF) return letter;
    __real_clearerr(stream);
    if (!await_named_pipe(fileno(stream))) break;
  }
  return EOF;
}

int take_letter(FILE* stream) {
  if (!is_console(stream)) return take_letter_of_pipe(stream);
  if (pushed_back_letter != EOF) return std::exchange(pushed_back_letter, EOF);
  unsigned char letter = 0;
  const int64_t count = read_letter_of_line(letter);
  if (count < 0) errno = static_cast<int>(-count);
  has_met_console_end = count == 0;
  return count > 0 ? letter : EOF;
}

// It stops after `last`.
size_t take_letters(FILE* stream, char* to, size_t room, int last) {
  size_t count = 0;
  for (int letter = 0; count < room && (count == 0 || letter != last); ++count) {
    letter = take_letter(stream);
    if (letter == EOF) break;
    to[count] = static_cast<char>(letter);
  }
  return count;
}

}  // namespace

extern "C" {

int __wrap_getc(FILE* stream) {
  return may_wait(stream) ? take_letter(stream) : __real_getc(stream);
}
int __wrap_getchar() { return __wrap_getc(stdin); }
ALIAS(fgetc, getc);
ALIAS(getc_unlocked, getc);
ALIAS(fgetc_unlocked, getc);

// Behind the inline getc_unlocked().
int __wrap___uflow(FILE* stream) {
  return may_wait(stream) ? take_letter(stream) : __real___uflow(stream);
}

int __wrap_ungetc(int letter, FILE* stream) {
  if (!is_console(stream)) return __real_ungetc(letter, stream);
  if (letter == EOF || pushed_back_letter != EOF) return EOF;
  has_met_console_end = false;
  return pushed_back_letter = static_cast<unsigned char>(letter);
}

int __wrap_feof(FILE* stream) {
  return is_console(stream) ? static_cast<int>(has_met_console_end) : __real_feof(stream);
}

void __wrap_clearerr(FILE* stream) {
  if (is_console(stream)) has_met_console_end = false;
  __real_clearerr(stream);
}

char* __wrap_fgets(char* to, int room, FILE* stream) {
  if (!may_wait(stream) || room < 2) return __runtime_fgets(to, room, stream);
  const size_t count = take_letters(stream, to, room - 1, '\n');
  if (count == 0) return nullptr;
  to[count] = '\0';
  return to;
}
ALIAS(fgets_unlocked, fgets);

char* __runtime___fgets_chk(char* to, size_t known, int room, FILE* stream);
char* __wrap___fgets_chk(char* to, size_t known, int room, FILE* stream) {
  if (!may_wait(stream) || std::cmp_greater(room, known))
    return __runtime___fgets_chk(to, known, room, stream);
  return __wrap_fgets(to, room, stream);
}

size_t __wrap_fread(void* to, size_t size, size_t count, FILE* stream) {
  if (!may_wait(stream) || size == 0) return __runtime_fread(to, size, count, stream);
  return take_letters(stream, static_cast<char*>(to), size * count, EOF) / size;
}

}  // extern "C"
}  // namespace tickrec::ingame
