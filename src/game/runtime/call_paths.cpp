#include "game/runtime/call_paths.hpp"

#include <algorithm>
#include <span>

#include "game/runtime/instructions.hpp"
#include "game/runtime/layout.hpp"

extern "C" {
[[gnu::visibility("hidden")]] extern const tickrec::ingame::PlacesHeader tickrec_places[];
[[gnu::visibility("hidden")]] extern const char __ehdr_start[];  // A control has moved it.
}

namespace tickrec::ingame {
namespace {

const Place* place_at(uint32_t offset) {
  const std::span places(reinterpret_cast<const Place*>(tickrec_places + 1), tickrec_places->count);
  const auto found = std::ranges::lower_bound(places, offset, {}, &Place::offset);
  return found != places.end() && found->offset == offset ? &*found : nullptr;
}

}  // namespace

bool CallPath::is_like(const CallPath& other) const {
  const size_t shared = shared_with(other);
  return shared == kMostPlaces || (names[shared] & other.names[shared] & Place::kIsOffset) != 0;
}

CallPath call_path(const uint64_t* stack_pointer, uint64_t frame_pointer) {
  CallPath path{};
  for (size_t count = 0; count < CallPath::kMostPlaces;) {
    const uint64_t offset = stack_pointer[-1] - reinterpret_cast<uint64_t>(__ehdr_start);
    if (offset >= Place::kIsOffset) break;  // It was called from outside the library.
    const Place* const place = place_at(offset);
    if (place == nullptr) {
      path.names[count] = offset | Place::kIsOffset;
      break;
    }
    for (const uint32_t name : place->names) {
      if (name != 0 && count < CallPath::kMostPlaces) path.names[count++] = name;
    }
    if (place->base == Place::Base::kUnknown) break;

    const auto here = reinterpret_cast<uint64_t>(stack_pointer);
    const uint64_t end =
        (place->base == Place::Base::kStackPointer ? here : frame_pointer) + place->frame_bytes;
    if (end - here > kStackBytes) break;  // Inline assembly has borrowed the register.
    stack_pointer = reinterpret_cast<const uint64_t*>(end);
    if (place->saved_frame_pointer != 0)
      frame_pointer = *reinterpret_cast<const uint64_t*>(end + place->saved_frame_pointer);
  }
  return path;
}

uint64_t build_digest() { return tickrec_places->build; }

}  // namespace tickrec::ingame
