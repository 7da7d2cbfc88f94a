#include "game/loader/definition.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "game/runtime/layout.hpp"

namespace tickrec::game {
namespace {

tickrec_game read_definition(const elf::File& file) {
  if (file.segments().empty() || file.segments().front().address != ingame::kLibraryAddress) {
    fail(Cause::kInvalid, "the library is not a tickrec game: build it with tickrec_add_game()");
  }
  const elf::Symbol* symbol = file.symbol_named("tickrec_game_definition");
  if (symbol == nullptr || file.from(symbol->address).size() < offsetof(tickrec_game, reload)) {
    fail(
        Cause::kInvalid,
        "the library has no symbols, which a hand-over needs: strip it with --strip-debug at most");
  }
  // A build that was made with an older header lacks the last callbacks.
  tickrec_game game{};
  file.from(symbol->address)
      .copy(reinterpret_cast<char*>(&game), std::min(symbol->size, sizeof game));
  if (game.interface_version != TICKREC_GAME_INTERFACE) {
    fail(Cause::kInvalid, "the game has interface version {}, and this tickrec runs version {}",
         game.interface_version, TICKREC_GAME_INTERFACE);
  }
  if (game.name == nullptr || game.steps_per_second == 0 || game.create == nullptr ||
      game.step == nullptr) {
    fail(Cause::kInvalid, "a game needs a name, steps_per_second, create and step");
  }
  if ((game.save == nullptr) != (game.load == nullptr)) {
    fail(Cause::kInvalid, "a game needs both of save and load, or neither");
  }
  return game;
}

}  // namespace

Definition::Definition(const elf::File& file) {
  const tickrec_game game = read_definition(file);
  name = file.string_at(reinterpret_cast<uint64_t>(game.name));
  steps_per_second = game.steps_per_second;
  schema = reinterpret_cast<uint64_t>(game.schema);
  save = reinterpret_cast<uint64_t>(game.save);
  grows = game.heap_bytes == nullptr;
  takes_readings = file.symbol_named("tickrec_open_files") != nullptr;
  draws = game.draw != nullptr;
  reloads = game.reload != nullptr;
  owns_its_memory = game.save != nullptr;
  keeps_thread_locals =
      !owns_its_memory && file.symbol_named(ingame::kThreadLocalsSymbol) != nullptr;

  // Zeros that are aligned to more than a page get a segment of their own.
  const elf::Segment& last = file.segments().back();
  const auto first =
      std::ranges::find(file.segments(), ingame::kGlobalsAddress, &elf::Segment::address);
  const bool has_globals_in_world = first != file.segments().end();
  if (has_globals_in_world == owns_its_memory) {
    fail(Cause::kInvalid,
         "a game has save and load callbacks if, and only if, it is built with OWN_MEMORY. In C++ "
         "they are `void save() const` and `static World* load(std::string_view)`, both public");
  }
  if (!has_globals_in_world) return;
  if (!std::all_of(first + 1, file.segments().end(),
                   [](const elf::Segment& later) { return later.data.empty(); }))
    fail(Cause::kInvalid, "the game's large initialised globals are aligned to more than a page");
  globals_bytes = last.address + last.memory_bytes - first->address;
  initialised_globals_bytes = first->data.size();
  if (initialised_globals_bytes > globals_bytes ||
      globals_bytes > (ingame::kWorldLimitAddress - ingame::kGlobalsAddress) / 2) {
    fail(Cause::kInvalid, "the game's globals take {} bytes, over half of the largest world",
         globals_bytes);
  }
}

}  // namespace tickrec::game
