#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/fd.hpp"

namespace tickrec {

struct ProcessOptions {
  std::vector<std::string> arguments;              // The first is the program: a path, or on PATH.
  std::map<std::string, std::string> environment;  // Added to this process's own,
  bool inherit_environment = true;                 // if that is passed on.
  // Each fd of the child, and the fd here that it is a copy of. It also has 0, 1 and 2, and no
  // more.
  std::map<int, int> fds;
  bool own_session = false;  // Out of reach of the terminal's Ctrl-C.
};

// How a process ended.
struct ProcessEnd {
  int code = 0;    // If it exited.
  int signal = 0;  // If it was killed.

  bool succeeded() const { return code == 0 && signal == 0; }
  std::string describe() const;
};

// A child process. Destroying it kills and reaps the child, unless that was detached. Starting one
// does not copy this process's page tables, so it is cheap beside a large world.
class Process {
 public:
  explicit Process(const ProcessOptions& options);
  Process(Process&&) noexcept = default;
  ~Process();

  pid_t pid() const { return pid_; }
  // Readable once the child has ended.
  int ended_fd() const { return pidfd_.get(); }
  void signal(int number) const;
  std::optional<ProcessEnd> poll() { return reap(false); }
  ProcessEnd wait() { return *reap(true); }
  void detach() { pidfd_ = Fd(); }

 private:
  std::optional<ProcessEnd> reap(bool block);

  pid_t pid_ = 0;
  Fd pidfd_;
  std::optional<ProcessEnd> end_;
};

std::filesystem::path own_program();

// Opens /dev/null as any of 0, 1 and 2 that is closed. Otherwise the next file would take that
// number, and whatever is printed would be written into it.
void fill_standard_descriptors();

// Raises the soft limit on open files to the hard one.
void allow_many_files();

// For a process that moves many large messages. Otherwise each one's buffers go back to the kernel,
// and the next one's are faulted in anew.
void keep_freed_buffers();

}  // namespace tickrec
