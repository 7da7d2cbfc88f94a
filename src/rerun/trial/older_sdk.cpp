#include "rerun/trial/older_sdk.hpp"

#include <algorithm>

#include "game/runtime/instructions.hpp"

namespace tickrec::rerun {
namespace {

// The runtime's globals in the world that e554561 did not have. Each is zero until the game uses
// it.
constexpr std::array kNewerState{"tickrec_cxx_state",     "tickrec_console_pointers",
                                 "tickrec_global_locale", "tickrec_stream_indices",
                                 "tickrec_last_entries",  "tickrec_more_pushed_back",
                                 "tickrec_shared_pages",  "tickrec_standard_files"};

bool is_in_use(const types::WorldView& world, const char* name) {
  const elf::Symbol* const global = world.program().file().symbol_named(name);
  return global != nullptr && world.has(global->address, global->size) &&
         world.bytes(global->address, global->size).find_first_not_of('\0') != BytesView::npos;
}

// Whether the original's step depends on what its instructions gave.
bool keeps_results(Recording& recording, const Trial& trial, Step step) {
  if (step == Step(0)) return true;
  PlayerOptions player = trial.player.silent();
  player.still_step = step;
  try {
    Replay original(recording, {step - 1, step}, {.player = player});
    while (!original.at_end()) original.advance();
    return false;
  } catch (const Stopped&) {
    return true;
  }
}

}  // namespace

OlderSdk::OlderSdk(const types::WorldView& original, const elf::File& patched) {
  const elf::File& recorded = original.program().file();
  if (recorded.symbol_named(kNewerState[0]) == nullptr ||
      patched.symbol_named(kNewerState[0]) != nullptr)
    return;
  lacks_state_ =
      original.header().float_modes != 0 ||
      std::ranges::any_of(kNewerState, [&](const char* name) { return is_in_use(original, name); });
  lacks_results_ = recorded.section(ingame::kPlacesSection) != nullptr;
}

std::optional<Doubt> OlderSdk::doubt(Recording& recording, const Trial& trial,
                                     const Report& report) const {
  const std::optional<Step> departure = report.first_departure();
  if (!departure) return std::nullopt;
  const char* const lacked =
      lacks_state_ && trial.steps.first != Step(0)
          ? "take over the state of the game's streams, locales, handlers or floating-point modes"
      : lacks_results_ && keeps_results(recording, trial, *departure)
          ? "be given what rdtsc and the like gave the live room"
          : nullptr;
  if (lacked == nullptr) return std::nullopt;
  return Doubt{fmt::format("an older tickrec built the patch, so it cannot {}.", lacked),
               "Build it with the tickrec that built the original."};
}

}  // namespace tickrec::rerun
