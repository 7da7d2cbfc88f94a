// A standard stream may point to the game's buffer, locale, tied stream or callbacks. Between calls
// the world has those pointers, where a hand-over corrects them. A pointer to anything of the
// process's own, such as a logger's buffer, is left alone.
#include <algorithm>
#include <array>

#include "game/runtime/console.hpp"
#include "game/runtime/process.hpp"
#include "game/runtime/standard_streams.hpp"

namespace tickrec::ingame {
namespace {

constexpr size_t kPointers = 9 + kLocalWords;
using Pointers = std::array<uint64_t, kPointers>;

// A patch takes these over by their name and size.
struct Kept {
  static constexpr uint64_t kNull = 1;

  Pointers pointers;   // Zero for one that is as it started, or is not the game's.
  int64_t word_count;  // If the world has its table for iword().

  bool operator==(const Kept&) const = default;
};

}  // namespace

extern "C" {
IN_WORLD(console_pointers) std::array<Kept, kStandardStreamCount> tickrec_console_pointers;
}

namespace {

template <typename Char>
struct BufferInsides : std::basic_streambuf<Char> {
  using std::basic_streambuf<Char>::_M_buf_locale;
};

using Word = volatile uint64_t;                          // They are pointers of several types.
constexpr size_t kWordTable = 0, kBuffer = 1, kTie = 2;  // Among a stream's places.

struct Stream {
  std::array<Word*, kPointers> places;
  int* word_count;
  uint64_t address;
  Pointers first;
  std::array<uint64_t, 2> before_scope{};  // Its buffer and its tie.
};
std::array<Stream, kStandardStreamCount> streams;

template <typename Char>
Stream stream_of(std::basic_ios<Char>& ios) {
  using Insides = StreamInsides<Char>;
  const void* const whole = dynamic_cast<void*>(&ios);
  const auto place = [&](auto member) { return reinterpret_cast<Word*>(&(ios.*member)); };
  Stream stream{
      {place(&Insides::_M_word), place(&Insides::_M_streambuf), place(&Insides::_M_tie),
       place(&Insides::_M_callbacks), place(&Insides::_M_ios_locale), place(&Insides::_M_ctype),
       place(&Insides::_M_num_put), place(&Insides::_M_num_get),
       reinterpret_cast<Word*>(&(ios.rdbuf()->*&BufferInsides<Char>::_M_buf_locale))},
      &(ios.*&Insides::_M_word_size),
      reinterpret_cast<uint64_t>(whole),
      {}};
  for (size_t word = 0; word < kLocalWords; ++word) {
    stream.places[kPointers - kLocalWords + word] =
        reinterpret_cast<Word*>(&(ios.*&Insides::_M_local_word)[word]._M_pword);
  }
  std::ranges::transform(stream.places, stream.first.begin(), [](const Word* at) { return *at; });
  return stream;
}

// Whether it means the same in every process.
bool is_games(uint64_t pointer) {
  return pointer == 0 || is_in_world(reinterpret_cast<void*>(pointer)) ||
         (pointer >= kLibraryAddress && pointer < kRuntimeAddress) ||
         std::ranges::any_of(streams, [&](const Stream& stream) {
           return pointer == stream.address || pointer == stream.first[kBuffer];
         });
}

bool has_streams() { return streams[0].address != 0; }

}  // namespace

void remember_first_console_pointers() {
  if (!has_standard_streams()) return;
  for_each_standard_stream([](size_t index, auto& ios) { streams[index] = stream_of(ios); });
}

// Drawing gets none of them, or to print would change the world.
void take_console_pointers_from_world() {
  for (size_t index = 0; has_streams() && index < streams.size(); ++index) {
    const Stream& stream = streams[index];
    const Kept kept = process.may_change_world ? tickrec_console_pointers[index] : Kept();
    for (size_t at = 0; at < kPointers; ++at) {
      const uint64_t pointer = kept.pointers[at];
      const uint64_t wanted = pointer == 0             ? stream.first[at]
                              : pointer == Kept::kNull ? 0
                                                       : pointer;
      Word& now = *stream.places[at];
      if (now == wanted || (pointer == 0 && !is_games(now))) continue;
      now = wanted;
      if (at == kWordTable)
        *stream.word_count = static_cast<int>(pointer != 0 ? kept.word_count : kLocalWords);
    }
  }
}

void note_console_before_scope() {
  if (!has_streams()) return;
  for (Stream& stream : streams)
    stream.before_scope = {*stream.places[kBuffer], *stream.places[kTie]};
}

void note_console_after_scope() {
  if (!has_streams()) return;
  for (Stream& stream : streams) {
    for (const size_t at : {kBuffer, kTie}) {
      const uint64_t now = *stream.places[at];
      if (now != stream.before_scope[at - kBuffer] && is_games(now) &&
          !is_in_world(reinterpret_cast<void*>(now)))
        stream.first[at] = now;
    }
  }
}

void put_console_pointers_in_world() {
  for (size_t index = 0; has_streams() && index < streams.size(); ++index) {
    const Stream& stream = streams[index];
    Kept kept{};
    for (size_t at = 0; at < kPointers; ++at) {
      const uint64_t now = *stream.places[at];
      if (now != stream.first[at] && is_games(now))
        kept.pointers[at] = now != 0 ? now : Kept::kNull;
    }
    if (kept.pointers[kWordTable] != 0) kept.word_count = *stream.word_count;
    if (tickrec_console_pointers[index] != kept) tickrec_console_pointers[index] = kept;
  }
}

}  // namespace tickrec::ingame
