#include "rerun/serving.hpp"

#include <sys/mman.h>

#include "base/files.hpp"
#include "sdk/room/resume.hpp"

namespace tickrec::rerun {
namespace {

// By this process's number, so that the path also works for the server's own children.
std::string leave_in_memory(const char* name, BytesView content) {
  Fd file(memfd_create(name, 0), "make a memory file");
  write_all(file.get(), content);
  return fmt::format("/proc/{}/fd/{}", getpid(), file.release());
}

}  // namespace

std::string prepare_resume(Recording& recording, const Trial& trial, Step start, Serving serving) {
  Replay original(recording, {start, trial.steps.last},
                  {.player = trial.player, .watch = true, .wait_at_first_step = true},
                  trial.patched ? &*trial.patched : nullptr);
  original.catch_up();
  std::optional<Replay> patched;
  if (trial.patched) {
    patched.emplace(original, *trial.patched).take_over(original);
    for (patched->go_on(); patched->step() < trial.steps.first;) patched->advance();
  }
  const Replay& restored = patched ? *patched : original;

  const format::SessionInfo& session = recording.session();
  room::ResumePoint point{.game = leave_in_memory("game.so", restored.library()),
                          .world_file = leave_in_memory("world", restored.world().world()),
                          .session = to_hex(session.id()),
                          .step = trial.steps.first,
                          .seed = session.seed(),
                          .config = session.config(),
                          .map_name = session.map(),
                          .take_over = serving == Serving::kTakeOver};
  LogCursor log_cursor = restored.log_cursor();
  for (Step step = point.step + 1; !point.take_over && step <= trial.steps.last; ++step) {
    point.replay.push_back(log_cursor.at(step));
    if (patched) point.replay.back().hash.reset();
    log_cursor.forget_before(step);
  }
  return leave_in_memory("resume", encode(point));
}

}  // namespace tickrec::rerun
