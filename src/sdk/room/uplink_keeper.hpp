#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/process.hpp"
#include "sdk/shared_memory/shared.hpp"

namespace tickrec::room {

// Runs the room's uplink, and starts it again whenever it dies with work left to do.
class UplinkKeeper {
 public:
  // Returns once the uplink has said hello. Throws if it cannot be started, or exits before that.
  UplinkKeeper(std::vector<std::string> command, std::map<int, int> fds,
               shared_memory::Shared& shared, const std::filesystem::path& folder);
  // Leaves the uplink running: it outlives its room for as long as it has something to save.
  ~UplinkKeeper();

  // 0 if none is running.
  pid_t pid() const { return pid_; }
  // After the session's end: whether the uplink has saved everything and exited within `patience`.
  bool wait_until_done(capture::Duration patience);

 private:
  void spawn();
  void wait_for_hello();
  void keep();
  void keep_to_the_first_program();

  Fd nothing_;
  ProcessOptions options_;
  shared_memory::Shared& shared_;

  // That the command named. It may be a script.
  std::optional<std::pair<dev_t, ino_t>> first_file_;
  Fd first_program_;
  Fd recording_;  // The server may become a user who cannot open it.
  std::optional<Process> uplink_;
  std::atomic<pid_t> pid_ = 0;
  Fd stop_;
  capture::Bell done_;
  std::jthread thread_;
};

// Each uplink that this process starts from now on gets `pipe` as its kSupervisorFd.
void hand_to_uplinks(Fd pipe);

// `configured` if it is not empty, else TICKREC_PROGRAM, else the tickrec beside this program, else
// the name to look up on PATH.
std::string find_tickrec(std::string_view configured);

}  // namespace tickrec::room
