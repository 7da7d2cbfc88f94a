#include "load/child.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>
#include <fstream>

#include "base/files.hpp"
#include "base/process_time.hpp"
#include "base/text.hpp"
#include "load/sites.hpp"
#include "os/scope.hpp"

namespace tickrec::load {
namespace {

constexpr size_t kReadBytes = 8192;
constexpr int kBackgroundNiceness = 10;

bool has_ended(int process_fd) {
  pollfd ended{.fd = process_fd, .events = POLLIN};
  return process_fd < 0 || poll(&ended, 1, 0) == 1;
}

// Returns as soon as one of `fds` can be read, or at `deadline`.
os::Task<> wait_for_any(os::RealHost& real, std::vector<int> fds, os::Time deadline) {
  os::Group<int> waiting(real.loop());
  for (const int fd : fds) waiting.add(fd, real.readable(fd));
  co_await waiting.next(deadline);
}

// The end that is read, then the end that is written.
std::pair<Fd, Fd> make_pipe() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) fail_errno("make a pipe");
  return {Fd(ends[0]), Fd(ends[1])};
}

// Each child has a session of its own. Where Linux shares a processor among sessions, only the
// session's niceness counts.
void send_to_background(pid_t pid) {
  setpriority(PRIO_PROCESS, pid, kBackgroundNiceness);
  std::ofstream(fmt::format("/proc/{}/autogroup", pid)) << kBackgroundNiceness;
}

// While it exists, this thread is in another group, and so is any process that it starts.
class InGroup {
 public:
  explicit InGroup(gid_t group) : own_(getgid()) {
    if (!enter(group)) fail_errno("give a process a group of its own");
  }
  ~InGroup() { enter(own_); }

 private:
  static bool enter(gid_t group) { return syscall(SYS_setresgid, group, group, -1) == 0; }
  gid_t own_;
};

}  // namespace

Child::Child(os::RealHost& real, const Launch& launch) : real_(real), process_(spawn(launch)) {
  if (launch.in_background) send_to_background(pid());
}

Process Child::spawn(const Launch& launch) {
  Fd its_input;
  Fd its_output;
  Fd log;
  std::tie(its_input, input_) = make_pipe();
  std::tie(output_, its_output) = make_pipe();
  fcntl(input_.get(), F_SETFL, O_NONBLOCK);
  fcntl(output_.get(), F_SETFL, O_NONBLOCK);
  if (!launch.log.empty()) {
    log = Fd(open(launch.log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644),
             "open " + launch.log.string());
  }
  const InNetwork in_network(launch.network);
  std::optional<InGroup> in_group;
  if (launch.group) in_group.emplace(*launch.group);
  return Process({.arguments = launch.arguments,
                  .environment = launch.variables,
                  .fds = {{STDIN_FILENO, its_input.get()},
                          {STDOUT_FILENO, its_output.get()},
                          {STDERR_FILENO, log ? log.get() : its_output.get()}},
                  .own_session = true});
}

bool Child::alive() const { return !has_ended(process_.ended_fd()); }

bool Child::tell(std::string_view line) {
  return write(input_.get(), line.data(), line.size()) == std::ssize(line);
}

os::Task<std::optional<std::string>> Child::next_line(os::Time deadline) {
  size_t searched = 0;
  size_t end = 0;
  while ((end = unread_.find('\n', searched)) == std::string::npos) {
    const bool ended = !alive();
    searched = unread_.size();
    unread_.resize(searched + kReadBytes);
    const ssize_t size = read(output_.get(), &unread_[searched], kReadBytes);
    unread_.resize(searched + std::max<ssize_t>(size, 0));
    if (size > 0) continue;
    if (size == 0 || ended || real_.loop().now() >= deadline) co_return std::nullopt;
    // The end of the pipe is not enough to wait for: the child's own children may keep it open.
    const std::vector<int> fds{output_.get(), process_.ended_fd()};
    co_await wait_for_any(real_, fds, deadline);
  }
  std::string line = unread_.substr(0, end);
  unread_.erase(0, end + 1);
  co_return line;
}

os::Task<int> Child::wait(os::Time deadline) {
  const std::vector<int> ended{process_.ended_fd()};
  if (alive()) co_await wait_for_any(real_, ended, deadline);
  signal(SIGKILL);
  if (alive()) co_await wait_for_any(real_, ended, os::kNever);
  cpu_s_ = std::max(cpu_s_, cpu_seconds_with_descendants(pid()));
  const ProcessEnd end = process_.wait();
  co_return end.signal == 0 ? end.code : 128 + end.signal;
}

Grandchild::Grandchild(pid_t pid) : handle_(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))) {}
Grandchild::~Grandchild() { signal(SIGKILL); }

bool Grandchild::alive() const { return !has_ended(handle_.get()); }

void Grandchild::signal(int number) const {
  syscall(SYS_pidfd_send_signal, handle_.get(), number, nullptr, 0);
}

Json Finished::json() const {
  Json last = Json::object();
  for (size_t begin = 0, end = 0; begin < output.size(); begin = end + 1) {
    end = std::min(output.find('\n', begin), output.size());
    Json line = Json::parse(output.data() + begin, output.data() + end, nullptr, false);
    if (line.is_object()) last = std::move(line);
  }
  return last;
}

os::Task<Finished> run_to_end(os::RealHost& real, Launch launch, os::Duration timeout) {
  const os::Time deadline = real.loop().now() + timeout;
  // In one pipe, a warning could land in the middle of a long answer.
  const Fd errors(memfd_create("errors", MFD_CLOEXEC), "make a memory file");
  if (launch.log.empty()) launch.log = fmt::format("/proc/self/fd/{}", errors.get());
  Child child(real, launch);
  child.close_input();
  Finished finished;
  while (const auto line = co_await child.next_line(deadline)) finished.output += *line + '\n';
  finished.status = co_await child.wait(deadline);
  // It may have ended just after the deadline.
  while (const auto line = co_await child.next_line()) finished.output += *line + '\n';
  finished.output += read_to_end(errors.get());
  finished.cpu_s = child.cpu_s();
  co_return finished;
}

std::string run_tool(const std::vector<std::string>& arguments) {
  auto [output, its_output] = make_pipe();
  Process tool({.arguments = arguments,
                .fds = {{STDOUT_FILENO, its_output.get()}, {STDERR_FILENO, its_output.get()}}});
  its_output = Fd();
  Bytes said = read_to_end(output.get());
  if (!tool.wait().succeeded())
    fail(Cause::kSystem, "{} failed: {}", arguments[0], printable(said));
  return said;
}

}  // namespace tickrec::load
