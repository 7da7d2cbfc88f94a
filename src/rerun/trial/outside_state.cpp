#include "rerun/trial/outside_state.hpp"

#include "game/loader/obstacles.hpp"
#include "game/runtime/layout.hpp"

namespace tickrec::rerun {
namespace {

// The player reads them after each step.
constexpr uint64_t kMostBytesWatched = 64 << 10;
// What a scope keeps cannot be watched, but that it was entered can. A build of 0.3.0 lacks this.
constexpr std::string_view kScopesSymbol = "tickrec_scopes_entered";

// Those that the game marks TICKREC_OUTSIDE. The runtime's own are made again by a restore,
// but for its count of scopes.
std::set<std::string_view> names_of_outside_globals(const elf::File& file) {
  std::set<std::string_view> names;
  if (file.symbol_named("tickrec_outside_begin") != nullptr) names.insert(kScopesSymbol);
  const elf::Section* const outside = file.section(".tickrec.outside");
  if (outside == nullptr) return names;
  for (const elf::Symbol& symbol : file.symbols()) {
    if (symbol.address - outside->address < outside->data.size() && !elf::is_runtimes(symbol))
      names.insert(symbol.name);
  }
  return names;
}

// In a call that is let through, it reaches libc's own state.
bool has_unseen_ways(const types::Program& patch, const Imports& allowed) {
  const elf::File& file = patch.file();
  const game::Definition& game = patch.definition();
  return (!game.keeps_thread_locals && !game.owns_its_memory) ||
         game::has_stray_thread_locals(file, game) ||
         std::ranges::any_of(file.imports(), [&](const elf::Import& import) {
           return allowed.contains(import.name);
         });
}

}  // namespace

OutsideState::OutsideState(const types::Program& patch, const PlayerOptions& patch_player,
                           const types::Program& playing)
    : player_(patch_player.silent()) {
  const std::set<std::string_view> names = names_of_outside_globals(patch.file());
  std::map<uint64_t, uint64_t> globals;
  std::set<std::string_view> found;
  uint64_t bytes = 0;
  for (const elf::Symbol& symbol : playing.file().symbols()) {
    if (symbol.address < ingame::kRuntimeAddress || symbol.address >= ingame::kWorldAddress ||
        !names.contains(symbol.name))
      continue;
    found.insert(symbol.name);
    globals[symbol.address] = symbol.size;
    bytes += symbol.size;
  }
  may_be_unseen_ = found != names || bytes > kMostBytesWatched ||
                   has_unseen_ways(patch, *player_.allowed_imports);
  if (!may_be_unseen_) player_.watched_globals = std::move(globals);
}

}  // namespace tickrec::rerun
