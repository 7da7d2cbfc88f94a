#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/process.hpp"
#include "load/tally.hpp"
#include "os/real_host.hpp"

namespace tickrec::load {

struct Launch {
  std::vector<std::string> arguments;
  std::map<std::string, std::string> variables;
  std::filesystem::path log;  // Standard error is appended to it. Empty: it joins the output.
  std::optional<gid_t> group;
  int network = -1;            // As for InNetwork.
  bool in_background = false;  // It gets the processor time that other processes leave.

  template <typename Value>
  Launch& option(std::string name, const Value& value) {
    arguments.insert(arguments.end(), {std::move(name), fmt::format("{}", value)});
    return *this;
  }
};

// A process that the driver started, with pipes to its standard input and output. Destroying this
// kills it.
class Child {
 public:
  Child(os::RealHost& real, const Launch& launch);

  pid_t pid() const { return process_.pid(); }
  bool alive() const;
  void signal(int number) const { process_.signal(number); }

  // False if the child has gone, or has left a whole pipe's worth unread.
  bool tell(std::string_view line);
  void close_input() { input_ = Fd(); }
  // Nothing at `deadline`, or once the child has ended and all that it wrote is read.
  os::Task<std::optional<std::string>> next_line(os::Time deadline = os::kNever);
  // The exit code, or 128 plus the signal. It is killed at `deadline`.
  os::Task<int> wait(os::Time deadline);
  // After that: its processor time, with its children's.
  double cpu_s() const { return cpu_s_; }

 private:
  Process spawn(const Launch& launch);

  os::RealHost& real_;
  Fd input_;
  Fd output_;
  Process process_;
  std::string unread_;
  double cpu_s_ = 0;
};

// A process that a child started, held so that a signal can never reach a later one with its id.
// Destroying this kills it.
class Grandchild {
 public:
  explicit Grandchild(pid_t pid);
  ~Grandchild();

  bool alive() const;
  void signal(int number) const;

 private:
  Fd handle_;
};

struct Finished {
  int status = 0;
  std::string output;
  double cpu_s = 0;

  // The last line of output that is a JSON object, or an empty one.
  Json json() const;
};

os::Task<Finished> run_to_end(os::RealHost& real, Launch launch, os::Duration timeout);
// For the system's own tools, which are quick. Returns the output, and throws if it fails.
std::string run_tool(const std::vector<std::string>& arguments);

}  // namespace tickrec::load
