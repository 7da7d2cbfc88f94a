#include "rerun/trial/allowed_imports.hpp"

#include <ranges>

#include "base/readings.hpp"
#include "game/loader/obstacles.hpp"

namespace tickrec::rerun {
namespace {

void add_list(Imports& names, std::string_view list) {
  for (const auto name : std::views::split(list, ',')) names.emplace(name.begin(), name.end());
}

bool share_a_watched_import(const elf::File& original, const elf::File& patched,
                            const Imports& allowed) {
  const auto originals = original.imports();
  return std::ranges::any_of(patched.imports(), [&](const elf::Import& import) {
    return !allowed.contains(import.name) && game::is_watched(import.name, patched) &&
           std::ranges::count(originals, import.name, &elf::Import::name) > 0;
  });
}

// A run ends at its first such call, so there is one for each, and one more.
void add_calls(Imports& names, const Replay& original,
               const std::function<void(const ReplayOptions&)>& play) {
  ReplayOptions options{.player = original.player().options().silent(), .verify = false};
  options.player.debuggable = false;
  for (;;) {
    options.player.allowed_imports = std::make_shared<Imports>(names);
    try {
      return play(options);
    } catch (const UnrecordableCall& call) {
      if (!names.insert(call.import()).second) throw;
    } catch (const Stopped&) {
      return;  // The replay of `original` will meet these too.
    } catch (const Unrecorded&) {
      return;
    } catch (const Error& error) {
      if (error.cause() != Cause::kRefused) throw;
      return;
    }
  }
}

void add_originals_calls(Imports& names, const Replay& original) {
  const format::SessionInfo& session = original.session();
  const StepRange steps = original.steps();
  const bool is_from_step_0 = original.step() == Step(0);
  add_calls(names, original, [&](const ReplayOptions& options) {
    Replay room(session, NewRoom{session.seed(), original.library(), original.log_cursor()},
                is_from_step_0 ? steps.last : Step(0), options, nullptr);
    while (!room.at_end()) room.advance();
  });
  if (is_from_step_0) return;
  add_calls(names, original, [&](const ReplayOptions& options) {
    Replay again(*original.recording(), steps, options);
    while (!again.at_end()) again.advance();
  });
}

// Returns whether the room says what it allowed.
bool add_named(Imports& names, const format::SessionInfo& session) {
  if (const char* const users = std::getenv("TICKREC_ALLOW_IMPORTS")) add_list(names, users);
  const std::vector<Reading> readings = unpack_readings(session.set_up_readings());
  const auto rooms = std::ranges::find(readings, ReadingKind::kAllowedImports, &Reading::kind);
  if (rooms != readings.end()) add_list(names, rooms->answer);
  return rooms != readings.end();
}

}  // namespace

Imports borrowed_among(const Imports& allowed, const format::SessionInfo& session) {
  Imports named;
  if (!add_named(named, session)) return {};
  Imports borrowed = allowed;
  for (const std::string& name : named) borrowed.erase(name);
  return borrowed;
}

std::shared_ptr<const Imports> imports_allowed_by(const Replay& original,
                                                  const elf::File& patched) {
  auto names = std::make_shared<Imports>();
  if (add_named(*names, original.session()) && !original.room_met_obstacle()) return names;
  const elf::File& file = original.program().file();
  if (original.recording() == nullptr && original.step() != Step(0)) {
    // It is of a snapshot, and the replay that this was taken from has judged the calls.
    for (const elf::Import& import : file.imports()) names->emplace(import.name);
  } else if (share_a_watched_import(file, patched, *names)) {
    add_originals_calls(*names, original);
  }
  return names;
}

}  // namespace tickrec::rerun
