#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "game/loader/definition.hpp"
#include "game/runtime/import_traits.hpp"
#include "game/runtime/leftovers.hpp"

namespace tickrec::game {

// Those that it needs besides libc. A recording does not have them, and a re-run cannot load them.
std::vector<std::string_view> foreign_libraries(const elf::File& library);
// Whether a call of it may be one that no room records.
bool is_watched(std::string_view import, const elf::File& library);
// Whether some of its code finds a thread_local variable without asking the runtime, and so gets
// that of the thread, outside the world.
bool has_stray_thread_locals(const elf::File& library, const Definition& game);

// What keeps a loaded game from being re-run, as far as can be told at no cost to its steps. It is
// no proof that nothing does: that takes the doctor, or a re-run.
class Obstacles {
 public:
  // `leftovers` is null for an older build.
  Obstacles(const elf::File& library, const Definition& game, ingame::Leftovers* leftovers);

  // Has the game's gates note a call to any import that is a hazard (import_rules.hpp), unless
  // TICKREC_ALLOW_IMPORTS names it. Call it before the game has a world.
  void watch_imports(const elf::File& library, const Definition& game);
  // Call it if the game runs its marked code. An older build's notes them
  // (processor_readings.hpp).
  void watch_processor_readings();
  // Call it after each call into the game.
  void look();
  // The first that was found, as a sentence that says what to do, or null. Any thread.
  const char* first() const { return first_; }
  // For a re-run: the name of a watched import that the game has called since the last time.
  std::optional<std::string> take_called_import();
  // Only the first in each call into the game is noted, so one that is allowed must not be watched.
  void allow(std::string_view import);

 private:
  void report(std::string text);

  ingame::Leftovers* leftovers_;
  ingame::Import* gates_ = nullptr;
  std::map<uint64_t, std::string> watched_;  // Their names, by gate.
  bool watches_streams_ = false;
  bool watches_threads_results_ = false;
  bool watches_system_calls_ = false;
  bool watches_processor_readings_ = false;
  std::string text_;
  std::atomic<const char*> first_ = nullptr;
};

}  // namespace tickrec::game
