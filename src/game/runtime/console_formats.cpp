// std::cout and its kin keep their format from step to step. In the world, that would make a
// logger's thread change the hash. So a room logs it before each step, unless it is as it started,
// and a restored process takes it from there.
#include <array>
#include <utility>

#include "game/runtime/console.hpp"
#include "game/runtime/process.hpp"
#include "game/runtime/standard_streams.hpp"

namespace tickrec::ingame {
namespace {

// These are stored (docs/formats/readings.md). An older build logged only the first three formats.
struct Format {
  uint32_t flags;
  uint8_t state, exceptions;
  uint16_t fill;
  int64_t precision, width;
  // Only for a world that an older build made, which has no console_pointers.cpp.
  uint64_t buffer;        // 0 unless it is in the world.
  uint64_t buffer_class;  // Its first word. In a patch, something else may lie at that address.

  bool operator==(const Format&) const = default;
};
struct Formats {
  std::array<Format, kStandardStreamCount> formats;
  std::array<std::array<int64_t, kLocalWords>, kStandardStreamCount> numbers;  // Of iword().

  bool operator==(const Formats&) const = default;
};
constexpr const char* kSubject = "its console";

Formats first_formats, formats_before_step;
bool has_streams = false;
bool is_restored = false;  // And has not stepped since.

// 0 for what is not in the world.
uint64_t class_of(uint64_t buffer) {
  if (buffer < kWorldAddress || buffer > world_header().heap_end - sizeof buffer) return 0;
  return *reinterpret_cast<const uint64_t*>(buffer);
}

Formats formats_now() {
  Formats now{};
  for_each_standard_stream([&]<typename Char>(size_t index, const std::basic_ios<Char>& stream) {
    using Insides = StreamInsides<Char>;
    const auto fill = std::char_traits<Char>::to_int_type(stream.*&Insides::_M_fill);
    now.formats[index].flags = static_cast<uint32_t>(stream.flags());
    now.formats[index].state = static_cast<uint8_t>(stream.rdstate());
    now.formats[index].exceptions = static_cast<uint8_t>(stream.exceptions());
    now.formats[index].fill = static_cast<uint16_t>(fill);
    now.formats[index].precision = stream.precision();
    now.formats[index].width = stream.width();
    for (size_t word = 0; word < kLocalWords; ++word)
      now.numbers[index][word] = (stream.*&Insides::_M_local_word)[word]._M_iword;
  });
  return now;
}

void set_formats(const Formats& logged) {
  for_each_standard_stream([&]<typename Char>(size_t index, std::basic_ios<Char>& stream) {
    using Insides = StreamInsides<Char>;
    const Format& format = logged.formats[index];
    stream.flags(static_cast<std::ios::fmtflags>(format.flags));
    stream.precision(format.precision);
    stream.width(format.width);
    stream.*& Insides::_M_streambuf_state = static_cast<std::ios::iostate>(format.state);
    stream.*& Insides::_M_exception = static_cast<std::ios::iostate>(format.exceptions);
    stream.*& Insides::_M_fill = static_cast<Char>(format.fill);
    for (size_t word = 0; word < kLocalWords; ++word)
      (stream.*&Insides::_M_local_word)[word]._M_iword = logged.numbers[index][word];
    if (format.buffer_class != 0 && class_of(format.buffer) == format.buffer_class)
      stream.*& Insides::_M_streambuf =
          reinterpret_cast<std::basic_streambuf<Char>*>(format.buffer);
  });
}

// The standard input is empty, and starts afresh in each call. The game may have given it another.
template <typename Char>
void reset_input(std::basic_istream<Char>& input) {
  struct Insides : std::basic_istream<Char> {
    using std::basic_istream<Char>::_M_gcount;
  };
  input.*& Insides::_M_gcount = 0;
  if (input.rdbuf() != nullptr && !is_in_world(input.rdbuf()))
    input.*&StreamInsides<Char>::_M_streambuf_state = std::ios::goodbit;
}

}  // namespace

void remember_first_console_formats() {
  has_streams = has_standard_streams();
  if (!has_streams) return;
  // The first number to be printed would do this, and so count as a change.
  for_each_standard_stream([]<typename Char>(size_t, std::basic_ios<Char>& stream) {
    stream.*&StreamInsides<Char>::_M_fill = ' ';
    stream.*&StreamInsides<Char>::_M_fill_init = true;
  });
  first_formats = formats_now();
}

void carry_console_formats() {
  if (!has_streams) return;
  reset_input(_ZSt3cin);
  reset_input(_ZSt4wcin);
  const Call call = exchange().call;
  // The constructors have run once already, to find the heap's size.
  if (call == Call::kCreate && !owns_its_memory()) set_formats(first_formats);
  if (call == Call::kResume || call == Call::kAdopt) is_restored = true;
  if (call != Call::kStep) return;
  if (std::exchange(is_restored, false)) {
    Formats logged = first_formats;
    ask_loader(Request::kRecallState, kSubject, 0, &logged, sizeof logged);
    set_formats(logged);
  }
  formats_before_step = formats_now();
  if (formats_before_step != first_formats)
    ask_loader(Request::kLogState, kSubject, 0, &formats_before_step, sizeof formats_before_step);
}

void log_changed_console_formats() {
  if (!has_streams || exchange().call != Call::kStep) return;
  if (Formats now = formats_now(); now != formats_before_step)
    ask_loader(Request::kLogState, kChangedConsoleSubject, 0, &now, sizeof now);
}

}  // namespace tickrec::ingame
