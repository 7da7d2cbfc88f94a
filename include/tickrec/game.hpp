// Makes a C++ class a tickrec game. docs/integration.md builds one step by step.
//
//   struct World {
//     World(uint64_t seed, std::string_view config);
//     void step(uint64_t number, tickrec::Actions actions);
//     void draw() const;                                    // Optional.
//     static uint64_t heap_bytes(std::string_view config);  // Optional: fixes the heap's size.
//     bool reload(std::string_view asset);                  // Optional: see tickrec_game::reload.
//   };
//   TICKREC_DESCRIBE(World, players, enemies);
//   TICKREC_GAME(World, "my-game", 30);
//
// An engine that owns its memory (OWN_MEMORY in tickrec_add_game) also has these:
//
//     void save() const;                        // Calls tickrec::save().
//     static World* load(std::string_view saved);  // Made with new.
//     using Saved = ...;                        // Optional: a described struct that save() writes.
#pragma once

#include <concepts>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>

#include "tickrec/describe.hpp"
#include "tickrec/game.h"

namespace tickrec {

// One step's actions, in the order in which they must be applied.
using Actions = std::span<const tickrec_action>;

inline std::string_view data_of(const tickrec_action& action) {
  return {static_cast<const char*>(action.data), action.size};
}

// The action's data as a T, or nothing if it has another size.
template <typename T>
  requires std::is_trivially_copyable_v<T>
std::optional<T> data_as(const tickrec_action& action) {
  if (action.size != sizeof(T)) return std::nullopt;
  T value;
  std::memcpy(&value, action.data, sizeof value);
  return value;
}

// Queues an outgoing message for one client, or for TICKREC_EVERY_CLIENT.
inline void send_message(uint32_t client, std::string_view data) {
  tickrec_send(client, data.data(), data.size());
}

// A file listed under ASSETS in tickrec_add_game(). The view may be kept in the world.
inline std::string_view asset(const std::string& name) {
  size_t size = 0;
  const void* data = tickrec_asset(name.c_str(), &size);
  if (data == nullptr) tickrec_fail(("the build has no asset named " + name).c_str());
  return {static_cast<const char*>(data), size};
}

template <typename T>
  requires std::is_trivially_copyable_v<T>
void save(const T& value) {
  tickrec_save(&value, sizeof value);
}

// While one exists, memory is allocated outside the world.
class OutsideWorld {
 public:
  OutsideWorld() { tickrec_outside_begin(); }
  ~OutsideWorld() { tickrec_outside_end(); }
  OutsideWorld(const OutsideWorld&) = delete;
  OutsideWorld& operator=(const OutsideWorld&) = delete;
};

// For use in World::draw(). `path` names what a shape shows, such as "enemies[412]".
namespace draw {

inline void shape(const tickrec_shape& shape) { tickrec_draw(&shape); }
inline void view(float x, float y, float width, float height) {
  shape({TICKREC_SHAPE_VIEW, 0, x, y, width, height, nullptr});
}
inline void rectangle(float x, float y, float width, float height, uint32_t rgba,
                      const std::string& path = {}) {
  shape({TICKREC_SHAPE_RECTANGLE, rgba, x, y, width, height, path.c_str()});
}
inline void circle(float x, float y, float radius, uint32_t rgba, const std::string& path = {}) {
  shape({TICKREC_SHAPE_CIRCLE, rgba, x, y, radius, 0, path.c_str()});
}
inline void line(float x, float y, float to_x, float to_y, uint32_t rgba,
                 const std::string& path = {}) {
  shape({TICKREC_SHAPE_LINE, rgba, x, y, to_x, to_y, path.c_str()});
}
inline void text(float x, float y, float height, uint32_t rgba, const std::string& words) {
  shape({TICKREC_SHAPE_TEXT, rgba, x, y, height, 0, words.c_str()});
}

}  // namespace draw

// This is no lambda, since gcc writes no debug information for what it inlines into one that is
// used as a plain function.
template <typename World>
void step_game(void* state, uint64_t number, const tickrec_action* actions, size_t count) {
  static_cast<World*>(state)->step(number, Actions(actions, count));
}

template <typename World>
constexpr tickrec_game define_game(const char* name, uint32_t steps_per_second) {
  tickrec_game game{};
  game.interface_version = TICKREC_GAME_INTERFACE;
  game.name = name;
  game.steps_per_second = steps_per_second;
  if constexpr (requires { World::heap_bytes(std::string_view()); }) {
    game.heap_bytes = [](const char* config, size_t size) -> uint64_t {
      return World::heap_bytes(std::string_view(config, size));
    };
  }
  game.create = [](uint64_t seed, const char* config, size_t size) -> void* {
    return new World(seed, std::string_view(config, size));
  };
  game.step = step_game<World>;
  if constexpr (requires(const World& world) { world.draw(); }) {
    game.draw = [](const void* world) { static_cast<const World*>(world)->draw(); };
  } else {
    static_assert(
        !requires(World& world) { world.draw(); },
        "make draw() const, or rename it if it is not for tickrec's web page");
  }
  if constexpr (requires(World& world, std::string_view asset) {
                  { world.reload(asset) } -> std::same_as<bool>;
                }) {
    game.reload = [](void* world, const char* asset) -> int {
      return static_cast<World*>(world)->reload(std::string_view(asset));
    };
  }
  if constexpr (requires(const World& world) { world.save(), World::load(std::string_view()); }) {
    game.save = [](const void* world) { static_cast<const World*>(world)->save(); };
    game.load = [](const void* saved, size_t size) -> void* {
      return World::load(std::string_view(static_cast<const char*>(saved), size));
    };
    game.destroy = [](void* world) { delete static_cast<World*>(world); };
    if constexpr (requires { typename World::Saved; }) {
      game.schema = describe::type_of<typename World::Saved>();
    }
  } else {
    game.schema = describe::type_of<World>();
  }
  return game;
}

}  // namespace tickrec

// Use it once, outside any namespace, after the TICKREC_DESCRIBE lines.
#define TICKREC_GAME(World, name, steps_per_second)                 \
  extern "C" constinit const tickrec_game tickrec_game_definition = \
      ::tickrec::define_game<World>(name, steps_per_second)
