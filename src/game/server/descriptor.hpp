// A server's descriptors other than files: sockets, pipes and their like. They are in the world,
// with all that they hold. Functions that can fail give a negative errno.
#pragma once

#include <fcntl.h>
#include <poll.h>
#include <sys/uio.h>

#include <cerrno>
#include <memory>
#include <span>
#include <string>

#include "game/server/host_orders.hpp"
#include "game/server/scheduler.hpp"

namespace tickrec::ingame {

class Socket;

// One read or write, in the terms of recvmsg() and sendmsg().
struct Transfer {
  std::span<const iovec> parts;
  int flags = 0;
  size_t done = 0;  // Bytes of `parts` that earlier tries have used.
  wire::Address peer;
  bool was_cut = false;

  size_t left() const;
  // Copies in as many as fit, and gives their count.
  size_t fill(std::string_view bytes) const;
  std::string gather(size_t most) const;
};

// What one or more descriptors lead to. No method waits: it gives -EAGAIN instead.
class Description {
 public:
  Description() = default;
  Description(const Description&) = delete;
  virtual ~Description() = default;

  // As poll() would report them.
  virtual uint32_t events() const = 0;
  // When time alone will next make it ready.
  virtual int64_t due_ns() const { return kNever; }
  virtual int64_t read(Transfer& /*transfer*/) { return -EINVAL; }
  virtual int64_t write(Transfer& /*transfer*/) { return -EINVAL; }
  virtual int64_t unread_bytes() const { return -ENOTTY; }
  virtual int access_mode() const { return O_RDWR; }
  // Whether a transfer can be finished by another try.
  virtual bool is_stream() const { return false; }

  // Wakes those who wait for it. Call it whenever it may have become ready for something.
  void note_change();
  // An edge-triggered epoll goes by this.
  virtual uint64_t changes() const { return changes_; }

  bool is_blocking = true;
  int64_t read_timeout_ns = 0;  // 0 means none.
  int64_t write_timeout_ns = 0;

 private:
  uint64_t changes_ = 0;
};

using SharedDescription = std::shared_ptr<Description>;

// select() can name no more.
constexpr int kMostDescriptors = 1024;

// What a thread parks on if it waits for several descriptors.
extern const char any_descriptor;

// Gives the lowest free number from `lowest` on. `flags` may have O_NONBLOCK and O_CLOEXEC.
int add_descriptor(SharedDescription description, int flags, int lowest = 0);
int add_pair(SharedDescription first, SharedDescription second, int flags, int* numbers);
// Null for a file, for what is not open, and outside the world.
SharedDescription description_of(int descriptor);
void remove_descriptor(int descriptor);
bool& closes_on_exec(int descriptor);

// Gives 0 if it is worth looking again, -EAGAIN at the deadline, and -EINTR after a signal.
int await_change(const void* key, int64_t deadline_ns, const char* what, bool may_restart);

// Repeats `attempt` while it gives -EAGAIN, as far as the description may block.
int64_t retry(const Description& description, bool may_block, int64_t timeout_ns, const char* what,
              const auto& attempt) {
  const int64_t deadline_ns = timeout_ns > 0 ? now_ns() + timeout_ns : kNever;
  for (;;) {
    const int64_t result = attempt();
    if (result != -EAGAIN) return result;
    if (!may_block || !description.is_blocking) return note_fruitless_poll(), result;
    if (now_ns() >= deadline_ns) return result;
    const int64_t until_ns = std::min(deadline_ns, description.due_ns());
    if (await_change(&description, until_ns, what, timeout_ns == 0) == -EINTR) return -EINTR;
  }
}

// These two wait, if the description and the flags say so.
int64_t read_from(Description& description, Transfer& transfer);
int64_t write_to(Description& description, Transfer& transfer);

// Both stop short of overflowing, also when the time now is added.
int64_t duration_ns(const timespec& time);
int64_t duration_ns(const timeval& time);

}  // namespace tickrec::ingame
