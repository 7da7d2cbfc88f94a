#include "rerun/process/thread_limit.hpp"

#include <linux/seccomp.h>
#include <poll.h>
#include <seccomp.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstring>
#include <memory>

#include "base/container.hpp"
#include "base/error.hpp"
#include "game/runtime/exchange.hpp"
#include "rerun/process/process_memory.hpp"
#include "rerun/process/sandbox.hpp"

namespace tickrec::rerun {
namespace {

// One byte, with room for one descriptor.
struct Envelope {
  Envelope() = default;
  Envelope(const Envelope&) = delete;

  char byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))]{};
  msghdr header{
      .msg_iov = &data, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
};

struct Refusal {
  uint64_t step;
  int32_t call;
  uint32_t is_for_a_log;
};

int socket_for_refusals = -1;
constexpr size_t kMostCalls = 512;

void send_descriptor(int socket, int fd) {
  Envelope envelope;
  cmsghdr* const rights = CMSG_FIRSTHDR(&envelope.header);
  *rights = {.cmsg_len = CMSG_LEN(sizeof fd), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(rights), &fd, sizeof fd);
  if (sendmsg(socket, &envelope.header, MSG_NOSIGNAL) != 1) fail_errno("limit the game's threads");
}

// None if the other end has closed, or has none to give.
Fd receive_descriptor(int socket) {
  Envelope envelope;
  if (recvmsg(socket, &envelope.header, MSG_CMSG_CLOEXEC) != 1) return {};
  const cmsghdr* const rights = CMSG_FIRSTHDR(&envelope.header);
  int fd = -1;
  if (rights != nullptr) std::memcpy(&fd, CMSG_DATA(rights), sizeof fd);
  return Fd(fd);
}

bool is_as_syslogs(const seccomp_data& call) {
  return call.nr == SYS_socket && static_cast<int>(call.args[0]) == AF_UNIX &&
         static_cast<int>(call.args[1]) == (SOCK_DGRAM | SOCK_CLOEXEC);
}

bool has_room_for_a_thread(pid_t pid) {
  constexpr unsigned kLinksOfAnEmptyFolder = 2;
  struct stat threads{};
  return stat(fmt::format("/proc/{}/task", pid).c_str(), &threads) == 0 &&
         threads.st_nlink - kLinksOfAnEmptyFolder < kMostThreads;
}

}  // namespace

bool ask_before_starting_threads(Fd socket) {
  const std::unique_ptr<void, void (*)(void*)> filter(seccomp_init(SCMP_ACT_ALLOW),
                                                      seccomp_release);
  TICKREC_ASSERT(filter != nullptr);
  seccomp_attr_set(filter.get(), SCMP_FLTATR_CTL_SSB, 1);  // As for the sandbox's own filter.
  const auto asks_about = [&](int call) {
    return seccomp_rule_add_array(filter.get(), SCMP_ACT_NOTIFY, call, 0, nullptr) == 0;
  };
  if (!asks_about(SYS_clone) || !std::ranges::all_of(noted_calls(), asks_about) ||
      seccomp_load(filter.get()) != 0) {
    if (send(socket.get(), "", 1, MSG_NOSIGNAL) != 1) fail_errno("limit the game's threads");
    socket_for_refusals = socket.release();
    return false;
  }
  const Fd questions(seccomp_notify_fd(filter.get()), "limit the game's threads");
  send_descriptor(socket.get(), questions.get());
  return true;
}

// Only the first of each kind counts, so the socket never fills.
void tell_of_refusal(int call, uint64_t first_argument, uint64_t second_argument) {
  static std::array<std::array<std::atomic<bool>, 2>, kMostCalls> was_told;
  const bool is_for_a_log = is_as_syslogs({.nr = call, .args = {first_argument, second_argument}});
  if (was_told.at(call).at(is_for_a_log ? 1 : 0).exchange(true)) return;
  const Refusal refusal{ingame::exchange().step, call, is_for_a_log ? 1U : 0U};
  send(socket_for_refusals, &refusal, sizeof refusal, MSG_DONTWAIT | MSG_NOSIGNAL);
}

ThreadLimit::ThreadLimit(Fd socket, pid_t pid)
    : socket_(std::move(socket)),
      pid_(pid),
      ending_(eventfd(0, EFD_CLOEXEC), "limit the game's threads"),
      thread_([this] { answer(); }) {}

ThreadLimit::~ThreadLimit() { eventfd_write(ending_.get(), 1); }

std::optional<std::string> ThreadLimit::first_refused_in(
    Step step, const std::function<bool()>& makes_sockets) const {
  take_told_refusals();
  const std::scoped_lock lock(mutex_);
  for (const auto& [refusal, first] : first_refusals_) {
    const auto [call, is_for_a_log] = refusal;
    if (first.value_or(step) != step || (is_for_a_log && !makes_sockets())) continue;
    const std::unique_ptr<char, void (*)(void*)> name(
        seccomp_syscall_resolve_num_arch(SCMP_ARCH_NATIVE, call), std::free);
    if (name != nullptr) return name.get();
  }
  return std::nullopt;
}

// The game runs ahead of its answers, so only its memory tells which step it is in.
void ThreadLimit::note_refusal(int call, bool is_for_a_log) {
  std::optional<Step> step;
  try {
    const uint64_t place = ingame::kExchangeAddress + offsetof(ingame::Exchange, step);
    step = Step(ByteReader(read_memory(pid_, place, sizeof(uint64_t))).fixed<uint64_t>());
  } catch (const Error&) {
    step = std::nullopt;
  }
  const std::scoped_lock lock(mutex_);
  first_refusals_.emplace(std::pair(call, is_for_a_log), step);
}

// They follow the byte that has no descriptor, which answer() may have yet to take.
void ThreadLimit::take_told_refusals() const {
  has_first_byte_.wait(false);
  const std::scoped_lock lock(mutex_);
  for (Refusal told{}; recv(socket_.get(), &told, sizeof told, MSG_DONTWAIT) == sizeof told;)
    first_refusals_.emplace(std::pair(told.call, told.is_for_a_log != 0), Step(told.step));
}

void ThreadLimit::answer() {
  const auto has_input = [this](const Fd& fd) {
    pollfd ready[] = {{fd.get(), POLLIN}, {ending_.get(), POLLIN}};
    return TEMP_FAILURE_RETRY(poll(ready, 2, -1)) > 0 && ready[1].revents == 0 &&
           (ready[0].revents & POLLIN) != 0;
  };
  const Fd questions = has_input(socket_) ? receive_descriptor(socket_.get()) : Fd();
  has_first_byte_ = true;
  has_first_byte_.notify_all();
  while (questions && has_input(questions)) {
    seccomp_notif question{};
    if (ioctl(questions.get(), SECCOMP_IOCTL_NOTIF_RECV, &question) != 0) continue;
    seccomp_notif_resp reply{.id = question.id, .error = -EAGAIN};
    if (question.data.nr != SYS_clone) {
      reply.error = -EPERM;
      note_refusal(question.data.nr, is_as_syslogs(question.data));
    } else if (has_room_for_a_thread(pid_)) {
      if (Container::of_process().spare_tasks() == 0) has_lacked_a_thread_ = true;
      reply = {.id = question.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
    } else {
      note_refusal(SYS_clone, false);
    }
    ioctl(questions.get(), SECCOMP_IOCTL_NOTIF_SEND, &reply);
  }
}

}  // namespace tickrec::rerun
