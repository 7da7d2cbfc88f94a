#include "uplink/self_restart.hpp"

#include <poll.h>

#include <cstring>
#include <tuple>

#include "base/files.hpp"
#include "sdk/shared_memory/shared.hpp"

namespace tickrec::uplink {
namespace {

// It has a character for each restart so far.
constexpr std::string_view kCountVariable = "TICKREC_UPLINK_RESTARTS";
// One that goes on crashing is left to a later try, from the disk.
constexpr size_t kMostRestarts = 5;

// Made beforehand, since a signal handler cannot allocate.
class Strings {
 public:
  void add(const std::string& text) { pointers_.insert(pointers_.end() - 1, strdup(text.c_str())); }
  bool empty() const { return pointers_.size() == 1; }
  char* const* get() const { return pointers_.data(); }

 private:
  std::vector<char*> pointers_{nullptr};
};

// Never destroyed, since the process can still crash as it exits.
Strings& arguments = *new Strings;
Strings& environment = *new Strings;
std::array<struct sigaction, NSIG> earlier_actions;

void on_crash(int signal) {
  restart_if_room_is_gone();
  sigaction(signal, &earlier_actions[signal], nullptr);
  raise(signal);
}

}  // namespace

void restart_on_crash() {
  const char* const count = std::getenv(kCountVariable.data());
  const std::string restarts = count != nullptr ? count : "";
  if (restarts.size() >= kMostRestarts) return;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (!std::string_view(*entry).starts_with(kCountVariable)) environment.add(*entry);
  }
  environment.add(fmt::format("{}={}+", kCountVariable, restarts));
  const Bytes line = read_file("/proc/self/cmdline");
  for (size_t at = 0; at < line.size(); at = line.find('\0', at) + 1) arguments.add(&line[at]);

  struct sigaction action{};
  action.sa_handler = on_crash;
  action.sa_flags = SA_NODEFER;  // The new program would inherit a blocked signal.
  for (const int signal : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT})
    sigaction(signal, &action, &earlier_actions[signal]);
}

void restart_if_room_is_gone() {
  if (arguments.empty() || !shared_memory::has_hung_up(shared_memory::kDoorbellFd)) return;
  constexpr std::string_view kNews = "tickrec: the uplink failed after its room; starting again\n";
  if (pollfd room{STDERR_FILENO, POLLOUT}; poll(&room, 1, 0) == 1)
    std::ignore = write(STDERR_FILENO, kNews.data(), kNews.size());
  execve("/proc/self/exe", arguments.get(), environment.get());
}

}  // namespace tickrec::uplink
