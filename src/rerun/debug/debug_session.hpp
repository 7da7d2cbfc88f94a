#pragma once

#include <filesystem>

#include "rerun/debug/reversible_run.hpp"
#include "rerun/trial/patch_run.hpp"

namespace tickrec::rerun {

// For the trial's steps, with the build of `patch`, which has a start, or else the recorded one.
// The recording must outlive it. Throws as a Replay does.
std::unique_ptr<Seeker> seeker_for(Recording& recording, const Trial& trial, const PatchRun* patch);

// A re-run that gdb can connect to. The build, gdb's commands and the socket are in a folder that
// only this user can enter, which lasts as long as this does.
class DebugSession {
 public:
  // The game waits at the start of `step`.
  DebugSession(Seeker& seeker, Step step);

  pid_t pid() const { return run_->pid(); }
  std::string program_path() const { return folder_.path / "game.so"; }
  std::string socket_path() const { return folder_.path / "socket"; }
  // What gdb must run before it connects.
  std::vector<std::string> set_up_commands() const;

  // Starts `gdb` with those, connects it, and has it run `commands`. Returns when it ends.
  ProcessEnd run_gdb(ProcessOptions gdb, const std::vector<std::string>& commands);
  // Serves one debugger after another, each from the same step, until SIGINT or SIGTERM ends this
  // process.
  [[noreturn]] void serve_until_signalled();

 private:
  struct Folder {
    Folder();
    Folder(const Folder&) = delete;
    ~Folder();

    std::filesystem::path path;
  };

  // Serves the next debugger that connects, until it leaves. False if `give_up_fd` is readable
  // before one does.
  bool serve(int give_up_fd);

  Folder folder_;
  Fd listener_;
  std::optional<ReversibleRun> run_;
};

}  // namespace tickrec::rerun
