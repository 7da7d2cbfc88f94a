#include "rerun/trial/serving.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/files.hpp"
#include "base/process.hpp"
#include "base/readings.hpp"
#include "format/first_answers.hpp"
#include "game/io/game_io.hpp"
#include "rerun/replay/first_answers.hpp"
#include "sdk/room/resume.hpp"

namespace tickrec::rerun {
namespace {

// Memory files that a server can open by name, even from a child that has closed its descriptors or
// outlived it, as a daemon does. They belong to a process that is not the server's child, which the
// server might wait for. It ends 20 s after the last process that inherited its input has closed
// it.
class LastingFiles {
 public:
  enum Which : uint8_t { kGame, kWorld, kResume, kCount };

  LastingFiles() {
    const auto [input, inherited] = make_pipe();
    const auto [answer, output] = make_pipe();
    const Fd nowhere(open("/dev/null", O_WRONLY | O_CLOEXEC), "open /dev/null");
    ProcessOptions starter{
        .arguments = {"/bin/sh", "-c", "{ read -r _ <&9; exec sleep 20; } >&2 & echo $!"},
        .fds = {{9, input.get()}, {STDOUT_FILENO, output.get()}, {STDERR_FILENO, nowhere.get()}},
        .own_session = true};
    for (int which = 0; which < kCount; ++which) {
      files_.at(which) = Fd(memfd_create("tickrec-served", MFD_CLOEXEC), "make a memory file");
      starter.fds[kFirstFd + which] = files_.at(which).get();
    }
    Process(starter).wait();
    std::array<char, 16> number{};
    if (read(answer.get(), number.data(), number.size() - 1) <= 0)
      fail(Cause::kSystem, "could not start a process to hold the served world");
    pid_ = std::stoi(number.data());
    Fd(dup(inherited.get()), "copy a pipe").release();
  }

  // Returns its path.
  std::string fill(Which which, BytesView content) const {
    write_all(files_.at(which).get(), content);
    return fmt::format("/proc/{}/fd/{}", pid_, kFirstFd + which);
  }

 private:
  static std::pair<Fd, Fd> make_pipe() {
    std::array<int, 2> ends{};
    if (pipe2(ends.data(), O_CLOEXEC) != 0) fail_errno("make a pipe");
    return {Fd(ends[0]), Fd(ends[1])};
  }

  static constexpr int kFirstFd = STDERR_FILENO + 1;
  std::array<Fd, kCount> files_;
  pid_t pid_ = 0;
};

// A live engine reads the disk, but its statics must not draw anew. A served one has only the mark.
// No verdict rests on a served patch, so it may have all that the original may.
Bytes offers_for(const Snapshot& engine, bool is_taken_over) {
  Bytes offers;
  if (is_taken_over) {
    game::append_offer(offers, game::kAnyAsker,
                       format::draws_until(*engine.first_answers, engine.step));
  } else {
    for (const auto& [asker, readings] : answers_to_offer(*engine.first_answers, engine.step))
      game::append_offer(offers, asker, readings);
  }
  return offers;
}

}  // namespace

std::string prepare_resume(Recording& recording, const Trial& trial, const PatchRun* patch,
                           Serving serving) {
  const auto replay = replay_to_show(recording, trial, patch, {.wait_at_first_step = true});
  const Replay& restored = *replay;
  const LastingFiles files;
  const format::SessionInfo& session = recording.session();
  room::ResumePoint point{.game = files.fill(LastingFiles::kGame, restored.library()),
                          .world_file = files.fill(LastingFiles::kWorld, restored.world().world()),
                          .session = to_hex(session.id()),
                          .step = trial.steps.first,
                          .seed = session.seed(),
                          .config = session.config(),
                          .map_name = session.map(),
                          .take_over = serving == Serving::kTakeOver};
  LogCursor log_cursor = restored.log_cursor();
  Bytes offers;
  if (restored.program().definition().owns_its_memory) {
    Snapshot served = replay->snapshot();
    if (patch != nullptr && !served.first_answers)
      served.first_answers = find_first_answers(recording, replay->record(), trial.steps.last);
    if (served.first_answers) offers = offers_for(served, point.take_over);
    if (!point.take_over && patch == nullptr) {  // For an SDK of 0.2.0.
      log_what_is_asked_again(served, session, trial.steps.last, trial.player);
      log_cursor = std::move(served.log_cursor);
    }
  }
  if (point.take_over) {
    point.age_us = age_us_in(log_cursor.at(point.step).readings);
    point.readings = log_cursor.at(point.step).readings;
    for (const Reading& reading : unpack_readings(session.set_up_readings())) {
      if (reading.kind != ReadingKind::kStartFolder) continue;
      point.start_folders.emplace_back(reading.answer);
      append_reading(point.readings, reading);
    }
  }
  for (Step step = point.step + 1; !point.take_over && step <= trial.steps.last; ++step) {
    point.replay.push_back(log_cursor.at(step));
    if (patch != nullptr) point.replay.back().hash.reset();
    log_cursor.forget_before(step);
  }
  (point.replay.empty() ? point.readings : point.replay.front().readings) += offers;
  return files.fill(LastingFiles::kResume, encode(point));
}

}  // namespace tickrec::rerun
