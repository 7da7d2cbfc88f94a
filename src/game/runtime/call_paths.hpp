// From where in its source a game has run an instruction such as rdtsc (instructions.hpp). None of
// this calls an import.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace tickrec::ingame {

// The names of the instruction's place, of the call of its function, and so on outwards.
struct CallPath {
  static constexpr size_t kMostPlaces = 10;

  std::array<uint32_t, kMostPlaces> names;  // Zeros follow the last.

  // How many of its first places are the other's too.
  size_t shared_with(const CallPath& other) const {
    size_t count = 0;
    while (count < kMostPlaces && names[count] == other.names[count]) ++count;
    return count;
  }
  // The same in the source, though the other may be of another build.
  bool is_like(const CallPath& other) const;
};

// The two registers are as they will be when the recorder has returned to its stub.
CallPath call_path(const uint64_t* stack_pointer, uint64_t frame_pointer);
// Another build has the same only if its places are these.
uint64_t build_digest();

}  // namespace tickrec::ingame
