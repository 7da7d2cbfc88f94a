// Runs the variants of tests/games/zoo.cpp, for this folder's tests.
#pragma once

#include "base/error.hpp"
#include "base/files.hpp"
#include "game/loader/private_room.hpp"
#include "state/types/value.hpp"

namespace tickrec::types::zoo {

inline std::string library(std::string_view variant) {
  return fmt::format("{}/tests/games/zoo_{}.so", TICKREC_BUILD_DIR, variant);
}

inline const Program& program(const std::string& variant) {
  static std::map<std::string, Program> programs;
  return programs.try_emplace(variant, read_file(library(variant))).first->second;
}

inline MessageDigest step(game::Game& game, uint64_t number) {
  Bytes actions;
  append_action(actions, {.client = static_cast<uint32_t>(1 + number % 5), .data = "2"});
  return game.step(Step(number), actions).digest;
}

// The original's world at that step.
inline Bytes world_at(uint64_t last_step) {
  game::PrivateRoom room(library("original"));
  room.create(1, "");
  for (uint64_t number = 1; number <= last_step; ++number) step(room.game(), number);
  return Bytes(room.world());
}

inline std::string text_at(const WorldView& world, std::string_view path) {
  const std::optional<Value> value = Value::root(world).find(path);
  return value ? value->text() : "absent";
}

}  // namespace tickrec::types::zoo
