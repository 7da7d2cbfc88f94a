#include "rerun/serving.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/files.hpp"
#include "base/process.hpp"
#include "sdk/room/resume.hpp"

namespace tickrec::rerun {
namespace {

// Memory files that a server can open by name, even from a child that has closed its descriptors or
// outlived it, as a daemon does. They belong to a process that ends once nobody has its input open.
class LastingFiles {
 public:
  enum Which : uint8_t { kGame, kWorld, kResume, kCount };

  LastingFiles() {
    std::array<int, 2> ends{};
    if (pipe(ends.data()) != 0) fail_errno("make a pipe");
    const Fd input(ends[0]);  // The other end stays open, for the server to inherit.
    const Fd nowhere(open("/dev/null", O_WRONLY | O_CLOEXEC), "open /dev/null");
    ProcessOptions owner{.arguments = {"cat"},
                         .fds = {{STDIN_FILENO, input.get()},
                                 {STDOUT_FILENO, nowhere.get()},
                                 {STDERR_FILENO, nowhere.get()}},
                         .own_session = true};
    for (int which = 0; which < kCount; ++which) {
      files_.at(which) = Fd(memfd_create("tickrec-served", MFD_CLOEXEC), "make a memory file");
      owner.fds[kFirstFd + which] = files_.at(which).get();
    }
    Process process(owner);
    pid_ = process.pid();
    process.detach();
  }

  // Returns its path.
  std::string fill(Which which, BytesView content) const {
    write_all(files_.at(which).get(), content);
    return fmt::format("/proc/{}/fd/{}", pid_, kFirstFd + which);
  }

 private:
  static constexpr int kFirstFd = STDERR_FILENO + 1;
  std::array<Fd, kCount> files_;
  pid_t pid_ = 0;
};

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

  TICKREC_ASSERT(restored.step() == trial.steps.first);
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
  for (Step step = point.step + 1; !point.take_over && step <= trial.steps.last; ++step) {
    point.replay.push_back(log_cursor.at(step));
    if (patched) point.replay.back().hash.reset();
    log_cursor.forget_before(step);
  }
  return files.fill(LastingFiles::kResume, encode(point));
}

}  // namespace tickrec::rerun
