// A game's FILE* is a stand-in at a fixed address, which a gate swaps for one of libc's streams. So
// all of <stdio.h> works, and the world holds nothing of libc's.
//
// A file's stream reads and writes through open_files.hpp. It is made anew for each call from what
// the world says, so a restored process cannot differ, and its buffer is no part of the world.
#include <fcntl.h>
#include <stdio_ext.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>
#include <string_view>
#include <utility>

#include "game/runtime/console.hpp"
#include "game/runtime/constructors_input.hpp"
#include "game/runtime/constructors_output.hpp"
#include "game/runtime/leftovers.hpp"
#include "game/runtime/open_files.hpp"

REAL(fopen);
REAL(freopen);
REAL(fdopen);
REAL(fclose);
REAL(fileno);
REAL(setvbuf);
REAL(getdelim);
REAL(fread);
REAL(fgets);
REAL(fseeko);
REAL(fsetpos);
REAL(ftello);
REAL(fgetpos);
REAL(ferror);
REAL(fopencookie);
REAL(__fpending);

extern "C" {
size_t __real___fread_chk(void* to, size_t room, size_t size, size_t count, FILE* stream);
char* __real___fgets_chk(char* to, size_t room, int size, FILE* stream);
void _IO_un_link(FILE* stream);
extern FILE *__real_stdout, *__real_stderr;

// To libc's inline functions, their buffers are full.
struct alignas(1 << STREAM_BITS) {
  FILE file;
} tickrec_stream_stand_ins[STREAM_COUNT];
FILE* tickrec_streams[STREAM_COUNT];
// What follows OpenFile::pushed_back, if anything does.
struct PushedBack {
  unsigned char* bytes;
  size_t count;
};
IN_WORLD(pushed_back) PushedBack tickrec_more_pushed_back[tickrec::ingame::FileHandle::kCount];
FILE* __wrap_stdin = &tickrec_stream_stand_ins[0].file;
FILE* __wrap_stdout = &tickrec_stream_stand_ins[1].file;
FILE* __wrap_stderr = &tickrec_stream_stand_ins[2].file;
}

namespace tickrec::ingame {
namespace {

constexpr int kStandardStreams = 3;
static_assert(STREAM_COUNT == kStandardStreams + FileHandle::kCount);
constexpr int kKeptFlags = _IO_EOF_SEEN | _IO_ERR_SEEN;
constexpr int kHasPushedBack = 0x100;  // glibc's _IO_IN_BACKUP.
constexpr unsigned kNewFilePermissions = 0666;

// It is always at its end. It also stands for every file that is closed.
FILE*& input = tickrec_streams[0];
char buffers[FileHandle::kCount][kPageBytes];

struct Need {
  size_t bytes = 1;
  Extent extent = Extent::kAny;
} need;

FILE*& stream_in(int slot) { return tickrec_streams[kStandardStreams + slot]; }
FILE* stand_in_for(int slot) { return &tickrec_stream_stand_ins[kStandardStreams + slot].file; }

// Negative for a standard stream, and FileHandle::kCount for one of libc's own.
int slot_of(const FILE* stream) {
  const uint64_t offset =
      reinterpret_cast<uint64_t>(stream) - reinterpret_cast<uint64_t>(tickrec_stream_stand_ins);
  return static_cast<int>(std::min<uint64_t>(offset >> STREAM_BITS, STREAM_COUNT)) -
         kStandardStreams;
}

bool is_files(const FILE* stream) {
  return slot_of(stream) >= 0 && slot_of(stream) < FileHandle::kCount;
}

auto with_need(const FILE* stream, Need known, auto call) {
  if (!is_files(stream) || !is_playing_here()) return call();
  take_turn();
  need = known;
  const auto result = call();
  need = {};
  return result;
}

Need need_of_line(int room) { return {static_cast<size_t>(std::max(room - 1, 1)), Extent::kLine}; }

// libc would fill its buffer, and the log would then have bytes that the game never read. So it is
// given what the call that is running needs: one byte at a time, unless with_need() says more.
int64_t read_needed(OpenFile& file, char* to, size_t size) {
  if (file.kind == OpenFile::Kind::kAsset) return read_some(file, to, size);
  const int64_t count = read_some(file, to, std::min(size, need.bytes), need.extent);
  if (count > 0) need.bytes = std::max<size_t>(need.bytes - count, 1);
  return count;
}

// Another thread may have been given the game's stream.
constexpr cookie_io_functions_t kFileFunctions{
    .read = [](void* cookie, char* to, size_t size) -> ssize_t {
      if (!is_playing_here()) return -1;
      auto& file = *static_cast<OpenFile*>(cookie);
      if (need.bytes == 0) return 0;
      const int64_t count = or_errno(read_needed(file, to, size));
      if (count == 0) stand_in_for(file.handle.slot)->_flags = _IO_EOF_SEEN;  // feof_unlocked()
      return count;
    },
    .write = [](void* cookie, const char* from, size_t size) -> ssize_t {
      if (!is_playing_here()) return static_cast<ssize_t>(size);
      return std::max<int64_t>(or_errno(write_file(*static_cast<OpenFile*>(cookie), from, size)),
                               0);
    },
    .seek = [](void* cookie, off64_t* offset, int whence) -> int {
      if (!is_playing_here()) return -1;
      auto& file = *static_cast<OpenFile*>(cookie);
      stand_in_for(file.handle.slot)->_flags = 0;
      *offset = or_errno(seek_file(file, *offset, whence));
      return *offset < 0 ? -1 : 0;
    },
    .close = nullptr};

// The functions from here to detach_all() run aside.

void discard(int slot) {
  FILE* const stream = std::exchange(stream_in(slot), input);
  if (stream == input) return;
  __fpurge(stream);
  __real_fclose(stream);
}

void push_back_again(const OpenFile& file, FILE* stream) {
  if (file.pushed_back == 0) return;
  const PushedBack& more = tickrec_more_pushed_back[file.handle.slot];
  for (size_t left = more.count; left > 0; --left) std::ungetc(more.bytes[left - 1], stream);
  std::ungetc(file.pushed_back - 1, stream);
}

void keep_pushed_back(OpenFile& file, std::string_view bytes) {
  file.pushed_back = bytes.empty() ? 0 : static_cast<unsigned char>(bytes[0]) + 1;
  PushedBack& more = tickrec_more_pushed_back[file.handle.slot];
  if (more.count > 0) std::free(std::exchange(more, {}).bytes);
  if (bytes.size() <= 1) return;
  more = {static_cast<unsigned char*>(std::malloc(bytes.size() - 1)), bytes.size() - 1};
  std::memcpy(more.bytes, &bytes[1], more.count);
}

void attach(int slot) {
  discard(slot);  // A call that failed has left its own.
  OpenFile& file = file_in(slot);
  if (!file.has_stream) return;
  const int games_errno = errno;
  const bool appends = (file.handle.flags & O_APPEND) != 0;
  const char* const writing = file.can_read() ? (appends ? "a+" : "r+") : (appends ? "a" : "w");
  const char* const mode = file.can_write() ? writing : "r";
  FILE* const stream = __real_fopencookie(&file, mode, kFileFunctions);
  if (stream == nullptr) fail_call("the machine has no memory for a stream");
  _IO_un_link(stream);  // From the list of all streams, which any thread's fflush(NULL) writes out.
  // What was read ahead from a device could not be given back.
  const bool is_direct = file.has_no_offsets() || file.has_no_buffer;
  const int buffering = is_direct ? _IONBF : file.has_line_buffer ? _IOLBF : _IOFBF;
  __real_setvbuf(stream, is_direct ? nullptr : buffers[slot], buffering, sizeof buffers[slot]);
  push_back_again(file, stream);
  stream->_flags |= stand_in_for(slot)->_flags = file.stream_flags;
  stream_in(slot) = stream;
  errno = games_errno;
}

// Where libc has read ahead, the file's offset goes back to what the game has had.
void detach(int slot) {
  FILE* const stream = stream_in(slot);
  if (stream != input && process.may_change_world) {
    const int games_errno = errno;
    OpenFile& file = file_in(slot);
    if (__real___fpending(stream) > 0) std::fflush(stream);
    const bool has_backup = (stream->_flags & kHasPushedBack) != 0;
    keep_pushed_back(
        file, has_backup ? std::string_view(stream->_IO_read_ptr, stream->_IO_read_end) : "");
    file.offset -= has_backup ? stream->_IO_save_end - stream->_IO_save_base
                              : stream->_IO_read_end - stream->_IO_read_ptr;
    update_duplicates(file);
    file.stream_flags = stream->_flags & kKeptFlags;
    errno = games_errno;
  }
  discard(slot);
}

// A restored process would not know that it has met its end, or what was pushed back.
void reset_input() {
  __fpurge(input);
  std::clearerr(input);
}

void attach_all(int) {
  need = {};
  reset_input();
  carry_console_formats();
  for (int slot = 0; slot < FileHandle::kCount; ++slot) attach(slot);
}

void detach_all(int) {
  for (int slot = 0; slot < FileHandle::kCount; ++slot) detach(slot);
}

[[gnu::destructor(101)]] void close_streams() {
  if (is_in_call()) return flush_files();  // The game has called exit().
  for (int slot = 0; slot < FileHandle::kCount; ++slot) discard(slot);
  __real_fclose(input);
}

// Where the server's output goes, and how that fares, is not for the world to know.
bool hides_state(const FILE* stream) { return slot_of(stream) < 0 && must_be_reproducible(); }

// Negative if it makes no sense.
int flags_of(const char* mode) {
  const auto has = [mode](char letter) { return std::strchr(mode, letter) != nullptr; };
  const int writing = (has('+') ? O_RDWR : O_WRONLY) | O_CREAT | (has('x') ? O_EXCL : 0);
  if (*mode == 'r') return has('+') ? O_RDWR : O_RDONLY;
  if (*mode == 'w') return writing | O_TRUNC;
  return *mode == 'a' ? writing | O_APPEND : -1;
}

FILE* give_stream(OpenFile& file) {
  file.has_stream = true;
  run_aside(attach, file.handle.slot);
  return stand_in_for(file.handle.slot);
}

FILE* open_stream(const char* path, const char* mode, int slot = -1) {
  const int flags = flags_of(mode);
  const int64_t opened =
      or_errno(flags < 0 ? -EINVAL : open_file(path, flags, kNewFilePermissions, slot));
  return opened < 0 ? nullptr : give_stream(file_in(static_cast<int>(opened)));
}

// With a `stream`, it does as freopen().
FILE* open_stream_in_process(const char* path, const char* mode, FILE* stream = nullptr) {
  const auto open = [&](const char* name, const char* how) {
    return stream != nullptr ? __real_freopen(name, how, stream) : __real_fopen(name, how);
  };
  if (!is_engines_constructor() || path == nullptr || flags_of(mode) < 0) return open(path, mode);
  const std::optional<int> other =
      open_elsewhere(AT_FDCWD, path, flags_of(mode), kNewFilePermissions);
  if (other && *other < 0) return nullptr;
  FILE* opened = nullptr;
  if (other) {
    char name[32] = {};
    std::snprintf(name, sizeof name, "/proc/self/fd/%d", *other);
    std::string how = mode;
    std::erase(how, 'x');  // It has just been made.
    opened = open(name, how.c_str());
    close(*other);
  } else {
    opened = open(path, mode);
  }
  if (opened != nullptr) note_opened_in_process(__real_fileno(opened));
  return opened;
}

FILE* refuse(int reason) {
  errno = reason;
  return nullptr;
}

}  // namespace

void tickrec_prepare_streams() {
  std::ranges::fill(tickrec_streams, __real_fopencookie(nullptr, "r", {}));
  tickrec_streams[1] = __real_stdout;
  tickrec_streams[2] = __real_stderr;
}

bool is_console(const FILE* stream) {
  return slot_of(stream) < 0 && stream != &tickrec_stream_stand_ins[0].file;
}

bool is_stand_in(const FILE* stream) { return slot_of(stream) < FileHandle::kCount; }

std::optional<int> number_of_stand_in(const FILE* stream) {
  return is_stand_in(stream) ? std::optional(slot_of(stream) + kStandardStreams) : std::nullopt;
}

FILE* stand_in_numbered(int number) { return &tickrec_stream_stand_ins[number].file; }

void flush_files() {
  if (!is_playing_here()) return;
  take_turn();
  for (int slot = 0; slot < FileHandle::kCount; ++slot) {
    if (stream_in(slot) != input && __real___fpending(stand_in_for(slot)) > 0)
      std::fflush(stand_in_for(slot));
  }
}

void attach_streams() { run_aside(attach_all); }
void detach_streams() { run_aside(detach_all); }

extern "C" {

FILE* __wrap_fopen(const char* path, const char* mode) {
  const ConstructorsInput input(AT_FDCWD, path, process.is_constructing ? flags_of(mode) : -1);
  return must_be_reproducible() ? open_stream(path, mode) : open_stream_in_process(path, mode);
}
ALIAS(fopen64, fopen);

FILE* __wrap_fdopen(int descriptor, const char* mode) {
  OpenFile* const file = file_of(descriptor);
  if (file != nullptr && process.may_change_world) return give_stream(*file);
  return must_be_reproducible() ? refuse(EBADF) : __real_fdopen(descriptor, mode);
}

// The standard streams are the server's too, so they stay open.
int __wrap_fclose(FILE* stream) {
  const int slot = slot_of(stream);
  if (slot == FileHandle::kCount) return note_closed_stream(stream), __real_fclose(stream);
  if (slot < 0 || !is_playing_here()) return 0;
  take_turn();
  run_aside(detach, slot);
  close_file(file_in(slot));
  return 0;
}

FILE* __wrap_freopen(const char* path, const char* mode, FILE* stream) {
  if (!is_files(stream) && !must_be_reproducible())
    return open_stream_in_process(path, mode, stream);
  if (!is_files(stream) || path == nullptr || !is_playing_here()) return refuse(EACCES);
  __wrap_fclose(stream);
  return open_stream(path, mode, slot_of(stream));
}
ALIAS(freopen64, freopen);

int __wrap_fileno(FILE* stream) {
  if (!is_files(stream))
    return slot_of(stream) < 0 ? slot_of(stream) + kStandardStreams : __real_fileno(stream);
  return is_playing_here() ? file_in(slot_of(stream)).descriptor() : -1;
}
ALIAS(fileno_unlocked, fileno);

// libc is never given the game's buffer, which a restored process would not know of.
int __wrap_setvbuf(FILE* stream, char* buffer, int mode, size_t size) {
  const int slot = slot_of(stream);
  if (slot == FileHandle::kCount) return __real_setvbuf(stream, buffer, mode, size);
  if (slot < 0) __real_setvbuf(stream, nullptr, mode, size);
  if (slot < 0 || !is_playing_here() || !process.may_change_world) return 0;
  take_turn();
  run_aside(detach, slot);
  file_in(slot).has_line_buffer = mode == _IOLBF;
  file_in(slot).has_no_buffer = mode == _IONBF;
  run_aside(attach, slot);
  return 0;
}

void __wrap_setbuf(FILE* stream, char* buffer) {
  __wrap_setvbuf(stream, buffer, buffer != nullptr ? _IOFBF : _IONBF, BUFSIZ);
}

void __wrap_setlinebuf(FILE* stream) { __wrap_setvbuf(stream, nullptr, _IOLBF, 0); }

size_t __wrap_fread(void* to, size_t size, size_t count, FILE* stream) {
  return with_need(stream, {size * count}, [&] { return __real_fread(to, size, count, stream); });
}
ALIAS(fread_unlocked, fread);

size_t __wrap___fread_chk(void* to, size_t room, size_t size, size_t count, FILE* stream) {
  return with_need(stream, {size * count},
                   [&] { return __real___fread_chk(to, room, size, count, stream); });
}
ALIAS(__fread_unlocked_chk, __fread_chk);

char* __wrap_fgets(char* to, int size, FILE* stream) {
  return with_need(stream, need_of_line(size), [&] { return __real_fgets(to, size, stream); });
}
ALIAS(fgets_unlocked, fgets);

char* __wrap___fgets_chk(char* to, size_t room, int size, FILE* stream) {
  return with_need(stream, need_of_line(size),
                   [&] { return __real___fgets_chk(to, room, size, stream); });
}
ALIAS(__fgets_unlocked_chk, __fgets_chk);

// libc would read from the start of the block. Given nothing, it goes straight to the place.
int __wrap_fseeko(FILE* stream, off_t offset, int whence) {
  if (hides_state(stream)) return to_int(-ESPIPE);
  return with_need(stream, {0}, [&] { return __real_fseeko(stream, offset, whence); });
}
ALIAS(fseek, fseeko);
ALIAS(fseeko64, fseeko);

int __wrap_fsetpos(FILE* stream, const fpos_t* place) {
  if (hides_state(stream)) return to_int(-ESPIPE);
  return with_need(stream, {0}, [&] { return __real_fsetpos(stream, place); });
}
ALIAS(fsetpos64, fsetpos);

off_t __wrap_ftello(FILE* stream) {
  return hides_state(stream) ? or_errno(-ESPIPE) : __real_ftello(stream);
}
ALIAS(ftell, ftello);
ALIAS(ftello64, ftello);

int __wrap_fgetpos(FILE* stream, fpos_t* place) {
  return hides_state(stream) ? to_int(-ESPIPE) : __real_fgetpos(stream, place);
}
ALIAS(fgetpos64, fgetpos);

int __wrap_ferror(FILE* stream) { return hides_state(stream) ? 0 : __real_ferror(stream); }
ALIAS(ferror_unlocked, ferror);

size_t __wrap___fpending(FILE* stream) {
  return hides_state(stream) ? 0 : __real___fpending(stream);
}

// libc's would allocate the line outside the world.
ssize_t __wrap_getdelim(char** line, size_t* room, int delimiter, FILE* stream) {
  if (!allocates_in_world() && !is_in_world(*line))
    return __real_getdelim(line, room, delimiter, stream);
  constexpr size_t kFirstBytes = 120;  // As glibc has it.
  size_t length = 0;
  const auto take = [&] {
    const Need rest{kPageBytes, Extent::kLine};
    return with_need(stream, delimiter == '\n' ? rest : Need(), [&] { return std::getc(stream); });
  };
  for (int next = 0; (length == 0 || next != delimiter) && (next = take()) != EOF;) {
    if (*line == nullptr || length + 2 > *room) {
      *room = std::max(kFirstBytes, 2 * length + 2);
      *line = static_cast<char*>(std::realloc(*line, *room));
    }
    (*line)[length++] = static_cast<char>(next);
    (*line)[length] = '\0';
  }
  return length > 0 ? static_cast<ssize_t>(length) : -1;
}
ALIAS(__getdelim, getdelim);

ssize_t __wrap_getline(char** line, size_t* room, FILE* stream) {
  return __wrap_getdelim(line, room, '\n', stream);
}

}  // extern "C"
}  // namespace tickrec::ingame
