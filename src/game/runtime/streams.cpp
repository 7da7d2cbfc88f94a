// The streams that a game can have: the same ones in a live room as in a re-run's sandbox.
#include <cerrno>
#include <cstdio>
#include <utility>

#include "game/runtime/process.hpp"

extern "C" {
extern FILE *__real_stdout, *__real_stderr;
FILE* __real_fopen(const char* path, const char* mode);
FILE* __real_freopen(const char* path, const char* mode, FILE* stream);

// A gate swaps each of these for the real stream. To libc's inline functions, their buffers are
// full.
struct alignas(1 << STREAM_BITS) {
  FILE file;
} tickrec_stream_stand_ins[3];
FILE* tickrec_streams[3];
FILE* __wrap_stdin = &tickrec_stream_stand_ins[0].file;
FILE* __wrap_stdout = &tickrec_stream_stand_ins[1].file;
FILE* __wrap_stderr = &tickrec_stream_stand_ins[2].file;
}

namespace tickrec::ingame {
namespace {

FILE*& input = tickrec_streams[0];

[[gnu::destructor(101)]] void close_input() {
  if (!is_in_call()) std::fclose(input);
}

FILE* refuse_to_open(const char* path) {
  static const char* complaint =
      "tickrec: a game cannot open %s, since a re-run could not. List it under ASSETS, or open it "
      "in an OutsideWorld scope.\n";
  // It is said once, but always by the same calls, which leave the same stack.
  std::fprintf(stderr, std::exchange(complaint, "%.0s"), path);
  errno = EACCES;
  return nullptr;
}

}  // namespace

void tickrec_prepare_streams() {
  input = fopencookie(nullptr, "r", {});  // It is always at its end.
  tickrec_streams[1] = __real_stdout;
  tickrec_streams[2] = __real_stderr;
}

// Lua imports these for dofile(), and libstdc++ for its file streams.
extern "C" {

FILE* __wrap_fopen(const char* path, const char* mode) {
  return must_be_reproducible() ? refuse_to_open(path) : __real_fopen(path, mode);
}

FILE* __wrap_freopen(const char* path, const char* mode, FILE* stream) {
  return must_be_reproducible() ? refuse_to_open(path) : __real_freopen(path, mode, stream);
}

FILE* __wrap_fopen64(const char* path, const char* mode) { return __wrap_fopen(path, mode); }

FILE* __wrap_freopen64(const char* path, const char* mode, FILE* stream) {
  return __wrap_freopen(path, mode, stream);
}

}  // extern "C"
}  // namespace tickrec::ingame
