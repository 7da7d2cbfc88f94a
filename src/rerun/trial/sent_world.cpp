#include "rerun/trial/sent_world.hpp"

#include "base/limits.hpp"
#include "base/log.hpp"
#include "format/compression.hpp"
#include "rerun/trial/graft_method.hpp"

namespace tickrec::rerun {

bool is_worth_sending(const PatchedStart& start, Step step, const format::SessionInfo& session) {
  return (start.method == Method::kFromStep0 ||
          step - start.patched.step > steps_between_stones(session)) &&
         start.started_afresh.empty() && !start.patched.program->definition().owns_its_memory;
}

Bytes pack_world(Recording& recording, const Trial& trial, const Snapshot& patched,
                 const PlayerOptions& patch_player) {
  const std::optional<Snapshot> opened = open_room(patched.library, recording, patch_player).get();
  if (!opened) return {};
  PlayRequest request;
  PatchedWorld& sent = *request.mutable_world();
  *sent.mutable_stone() = stone_between(opened->world->view(), patched);
  if (patched.library != trial.patched) sent.set_library(format::compress(patched.library));
  if (patched.messages) sent.set_messages(*patched.messages);
  return request.SerializeAsString();
}

std::optional<PatchedStart> start_in_sent_world(const Occasion& occasion, const PatchedWorld& sent,
                                                Step first_logged) try {
  Recording& recording = occasion.recording;
  PatchedStart start = occasion.start(Method::kFromStep0, occasion.recorded, occasion.recorded);
  Snapshot& patched = start.patched;
  patched.library = *occasion.trial.patched;
  patched.program = occasion.patched;
  if (!sent.library().empty()) {
    patched.library =
        SharedBytes::for_processes(format::decompress(sent.library(), limits::kBuildBytes));
    patched.program = types::Program::of(patched.library);
  }
  const std::optional<Snapshot> opened =
      open_room(patched.library, recording, occasion.patch_player).get();
  if (!opened || Step(sent.stone().step()) != patched.step) return std::nullopt;
  lay(sent.stone(), *opened->world);
  patched.world = opened->world;
  patched.hash = StateHash{sent.stone().hash()};
  patched.messages = sent.has_messages() ? std::optional(sent.messages()) : std::nullopt;
  start.original.log_cursor =
      LogCursor(recording, recording.plan({first_logged, occasion.trial.steps.last}), first_logged);
  return start;
} catch (const Error& error) {
  if (error.cause() != Cause::kDamaged) throw;
  log::warning("a patch's world is not taken", "error", error.what());
  return std::nullopt;
}

}  // namespace tickrec::rerun
