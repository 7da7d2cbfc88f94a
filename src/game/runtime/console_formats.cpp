// std::cout, std::cerr and std::clog keep their format, and any buffer that the game gives them,
// from step to step. In the world, that would make a logger's thread change the hash. So a room
// logs it before each step, unless it is as it started, and a restored process takes it from there.
#include <array>
#include <cstring>
#include <ostream>
#include <utility>

#include "game/runtime/console.hpp"
#include "game/runtime/process.hpp"

extern "C" {
// If the game has them.
[[gnu::weak, gnu::visibility("hidden")]] extern std::ostream _ZSt4cout, _ZSt4cerr, _ZSt4clog;
}

namespace tickrec::ingame {
namespace {

// Their setters would link the whole of libstdc++'s streams into every game.
struct Stream : std::ios {
  using std::ios::_M_exception;
  using std::ios::_M_fill;
  using std::ios::_M_fill_init;
  using std::ios::_M_streambuf;
  using std::ios::_M_streambuf_state;
};

// It is stored (docs/formats/readings.md), so it never changes.
struct Format {
  uint32_t flags;
  uint8_t state, exceptions;
  uint16_t fill;
  int64_t precision, width;
  uint64_t buffer;        // 0 unless it is in the world.
  uint64_t buffer_class;  // Its first word. In a patch, something else may lie at that address.

  bool operator==(const Format&) const = default;
};
constexpr const char* kSubject = "its console";  // It is stored too.
constexpr size_t kStreams = 3;
using Formats = std::array<Format, kStreams>;

Formats first_formats;
std::array<std::streambuf*, kStreams> first_buffers;
bool is_restored = false;  // And has not stepped since.

std::ios& stream_at(size_t index) { return *std::array{&_ZSt4cout, &_ZSt4cerr, &_ZSt4clog}[index]; }

// 0 for what is not in the world.
uint64_t class_of(uint64_t buffer) {
  if (buffer < kWorldAddress || buffer > world_header().heap_end - sizeof buffer) return 0;
  return *reinterpret_cast<const uint64_t*>(buffer);
}

Format format_of(const std::ios& stream) {
  const uint64_t buffer =
      is_in_world(stream.rdbuf()) ? reinterpret_cast<uint64_t>(stream.rdbuf()) : 0;
  return {.flags = static_cast<uint32_t>(stream.flags()),
          .state = static_cast<uint8_t>(stream.rdstate()),
          .exceptions = static_cast<uint8_t>(stream.exceptions()),
          .fill = static_cast<uint8_t>(stream.*&Stream::_M_fill),
          .precision = stream.precision(),
          .width = stream.width(),
          .buffer = buffer,
          .buffer_class = class_of(buffer)};
}

void set_format(size_t index, const Format& format) {
  std::ios& stream = stream_at(index);
  stream.flags(static_cast<std::ios::fmtflags>(format.flags));
  stream.precision(format.precision);
  stream.width(format.width);
  stream.*& Stream::_M_streambuf_state = static_cast<std::ios::iostate>(format.state);
  stream.*& Stream::_M_exception = static_cast<std::ios::iostate>(format.exceptions);
  stream.*& Stream::_M_fill = static_cast<char>(format.fill);
  std::streambuf*& buffer = stream.*&Stream::_M_streambuf;
  if (format.buffer_class != 0 && class_of(format.buffer) == format.buffer_class) {
    buffer = reinterpret_cast<std::streambuf*>(format.buffer);
  } else if (buffer == nullptr || (format.buffer == 0 && is_in_world(buffer))) {
    buffer = first_buffers[index];
  }
}

Formats formats_now() {
  return {format_of(stream_at(0)), format_of(stream_at(1)), format_of(stream_at(2))};
}

}  // namespace

void remember_first_console_formats() {
  if (&_ZSt4cout == nullptr) return;
  for (size_t index = 0; index < kStreams; ++index) {
    std::ios& stream = stream_at(index);
    first_buffers[index] = stream.rdbuf();
    // The first number to be printed would do this, and so count as a change.
    stream.*& Stream::_M_fill = ' ';
    stream.*& Stream::_M_fill_init = true;
  }
  first_formats = formats_now();
}

void carry_console_formats() {
  if (first_buffers[0] == nullptr) return;
  if (exchange().call == Call::kResume || exchange().call == Call::kAdopt) is_restored = true;
  if (exchange().call != Call::kStep) return;
  if (std::exchange(is_restored, false)) {
    Formats logged = first_formats;
    ask_loader(Request::kRecallConsole, kSubject, 0, &logged, sizeof logged);
    for (size_t index = 0; index < kStreams; ++index) set_format(index, logged[index]);
  }
  if (Formats now = formats_now(); now != first_formats)
    ask_loader(Request::kLogConsole, kSubject, 0, &now, sizeof now);
}

}  // namespace tickrec::ingame
