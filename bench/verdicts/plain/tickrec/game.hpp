// Stands in for tickrec's header in the plain builds, which use none of tickrec's code.
#pragma once
#include <span>
#include <string_view>

#include "game.h"

namespace tickrec {
using Actions = std::span<const tickrec_action>;
struct OutsideWorld {};
inline std::string_view data_of(const tickrec_action& action) {
  return {static_cast<const char*>(action.data), action.size};
}
inline void send_message(uint32_t to, std::string_view text) {
  tickrec_send(to, text.data(), text.size());
}
}  // namespace tickrec

#define TICKREC_DESCRIBE(...)
#define TICKREC_DESCRIBE_ENUM(...)
#define TICKREC_GAME(World, ...)                                                                 \
  const tickrec_game tickrec_game_definition = {                                                 \
      .create = [](uint64_t seed, const char*, size_t) -> void* { return new World(seed, ""); }, \
      .step = [](void* world, uint64_t number, const tickrec_action* actions,                    \
                 size_t count) { static_cast<World*>(world)->step(number, {actions, count}); }}
