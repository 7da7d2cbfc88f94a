#include "format/recipe.hpp"

#include "base/limits.hpp"

namespace tickrec::format {
namespace {

using namespace std::chrono_literals;

constexpr uint8_t kVersion = 1;
// These three are measured in journal/recipes.md.
constexpr std::chrono::microseconds kTimeToStart = 10ms;
constexpr std::chrono::nanoseconds kTimePerWorldByte = 1ns;
constexpr std::chrono::nanoseconds kTimePerKeyByte = 7ns;
// A look-up gives a recorder 2 s, and that may have under half of a core.
constexpr std::chrono::microseconds kLongestForReader = 700ms;

}  // namespace

bool has_recipe(const SessionInfo& session) {
  return session.create_us() > 0 && session.parent_session().empty() && session.first_step() == 0 &&
         session.world_bytes() > 0 && session.world_bytes() <= limits::kWorldBytes;
}

std::chrono::microseconds time_to_make(const SessionInfo& session, uint64_t key_bytes) {
  const auto for_bytes = kTimePerWorldByte * static_cast<int64_t>(session.world_bytes()) +
                         kTimePerKeyByte * static_cast<int64_t>(key_bytes);
  return kTimeToStart + std::chrono::microseconds(session.create_us()) +
         std::chrono::duration_cast<std::chrono::microseconds>(for_bytes);
}

bool may_be_only_a_recipe(const SessionInfo& session) {
  return has_recipe(session) && time_to_make(session, session.world_bytes()) <= kLongestForReader;
}

Packed pack_recipe(StateHash of_step_0) {
  Bytes content;
  ByteWriter out(content);
  out.fixed(kVersion);
  out.fixed(of_step_0);
  return pack(Piece::RECIPE, {Step(), Step()}, {Object(std::move(content))});
}

StateHash hash_in_recipe(BytesView object) {
  ByteReader in(object);
  if (const auto version = in.fixed<uint8_t>(); version != kVersion) {
    fail(Cause::kDamaged, "this recipe has format {}, and this tickrec reads {}; upgrade it",
         version, kVersion);
  }
  return in.fixed<StateHash>();
}

}  // namespace tickrec::format
