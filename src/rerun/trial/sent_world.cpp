#include "rerun/trial/sent_world.hpp"

#include "base/limits.hpp"
#include "base/log.hpp"
#include "format/compression.hpp"
#include "rerun/trial/graft_method.hpp"

namespace tickrec::rerun {
namespace {

bool is_worth_sending(const PatchedStart& start, Step step, const format::SessionInfo& session) {
  return (start.method == Method::kFromStep0 ||
          step - start.patched.step > steps_between_stones(session)) &&
         start.started_afresh.empty() && !start.patched.program->definition().owns_its_memory;
}

}  // namespace

PatchedWorld world_for_workers(Recording& recording, const Trial& trial, const PatchedStart& start,
                               const Snapshot& patched, const PlayerOptions& patch_player) {
  PatchedWorld sent;
  if (is_worth_sending(start, patched.step, recording.session())) {
    if (const auto opened = open_room(patched.library, recording, patch_player).get())
      *sent.mutable_stone() = stone_between(opened->world->view(), patched);
  }
  if (!sent.has_stone() && start.method != Method::kFromStep0) return sent;
  if (patched.library != trial.patched) sent.set_library(format::compress(patched.library));
  if (patched.messages) sent.set_messages(*patched.messages);
  // Each share has it in one message. Without it, a worker makes the graft and its world itself.
  const bool is_too_large = sent.ByteSizeLong() > limits::kMessageBytes / 4 * 3;
  return is_too_large && start.method != Method::kFromStep0 ? PatchedWorld() : sent;
}

std::optional<PatchedStart> start_in_sent_world(const Occasion& occasion, const PatchedWorld& sent,
                                                Step first_logged) try {
  Recording& recording = occasion.recording;
  PatchedStart start = occasion.start(Method::kFromStep0, occasion.recorded, occasion.recorded);
  Snapshot& patched = start.patched;
  patched.library = *occasion.trial.patched;
  patched.program = occasion.patched;
  patched.first_answers = nullptr;  // Those are the recorded engine's.
  if (!sent.library().empty()) {
    patched.library =
        SharedBytes::for_processes(format::decompress(sent.library(), limits::kBuildBytes));
    patched.program = types::Program::of(patched.library);
  }
  start.original.log_cursor =
      LogCursor(recording, recording.plan({first_logged, occasion.trial.steps.last}), first_logged);
  if (!sent.has_stone()) return start;
  const std::optional<Snapshot> opened =
      open_room(patched.library, recording, occasion.patch_player).get();
  if (!opened || Step(sent.stone().step()) != patched.step) return std::nullopt;
  lay(sent.stone(), *opened->world);
  patched.world = opened->world;
  patched.hash = StateHash{sent.stone().hash()};
  patched.messages = sent.has_messages() ? std::optional(sent.messages()) : std::nullopt;
  return start;
} catch (const Error& error) {
  if (error.cause() != Cause::kDamaged) throw;
  log::warning("a patch's world is not taken", "error", error.what());
  return std::nullopt;
}

}  // namespace tickrec::rerun
