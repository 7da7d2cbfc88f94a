#include "os/real_host.hpp"

#include <fcntl.h>
#include <sys/random.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>

#include "base/fd.hpp"
#include "base/process.hpp"
#include "os/real_disk.hpp"
#include "os/signal.hpp"
#include "os/tcp_network.hpp"
#include "os/thread_pool.hpp"

namespace tickrec::os {
namespace {

namespace asio = boost::asio;
using Descriptor = asio::posix::stream_descriptor;

constexpr size_t kOtherThreads = 8;  // Enough that a mark's sync need not wait behind bulk ones.
// Timers get a turn after this many, however busy the sockets are.
constexpr int kEventsPerTurn = 64;

class RealLoop : public Loop {
 public:
  Time now() const override { return std::chrono::steady_clock::now(); }

  int64_t unix_ms() const override {
    return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
  }
  Duration time_asleep() const override {
    timespec up{};
    clock_gettime(CLOCK_BOOTTIME, &up);
    return std::chrono::seconds(up.tv_sec) + std::chrono::nanoseconds(up.tv_nsec) -
           std::chrono::steady_clock::now().time_since_epoch();
  }

  void run_elsewhere(std::function<void()> work, std::function<void()> done) override {
    if (!threads_) threads_.emplace(kOtherThreads);
    threads_->run([this, work = std::move(work), done = std::move(done)]() mutable {
      work();
      asio::post(io_, std::move(done));
    });
  }

  void run_until(const std::function<bool()>& done) {
    const auto keep_running = asio::make_work_guard(io_);
    io_.restart();
    begin_running();
    while (!done()) {
      if (next_due() > now()) {
        io_.run_one_until(next_due());
      } else {
        for (int events = 0; events < kEventsPerTurn && io_.poll_one() > 0;) ++events;
      }
      run_due();
    }
  }

  asio::io_context& io() { return io_; }

 private:
  asio::io_context io_{1};
  std::optional<ThreadPool> threads_;
};

class RealRandom : public Random {
 public:
  uint64_t operator()() override {
    if (left_ == 0) {
      if (::getentropy(pool_.data(), sizeof pool_) != 0) fail_errno("draw random numbers");
      left_ = pool_.size();
    }
    return pool_[--left_];
  }

 private:
  std::array<uint64_t, 32> pool_{};
  size_t left_ = 0;
};

Task<> wait_for_fd(RealLoop& loop, int fd, Descriptor::wait_type event) {
  Descriptor copy(loop.io(), Fd(::fcntl(fd, F_DUPFD_CLOEXEC, 0), "wait for a file").release());
  const auto ready = std::make_shared<Signal>(loop);
  // Asio makes the file non-blocking, which its owner does not expect.
  const int flags = ::fcntl(fd, F_GETFL);
  copy.async_wait(event,
                  [ready](const auto& /*the caller's read will see it*/) { ready->notify(); });
  if ((flags & O_NONBLOCK) == 0) ::fcntl(fd, F_SETFL, flags);
  co_await ready->wait();
}

}  // namespace

struct RealHost::Parts {
  explicit Parts(Credentials credentials) : network(loop.io(), loop, std::move(credentials)) {}

  RealLoop loop;
  RealRandom random;
  TcpNetwork network;
  const std::unique_ptr<Disk> disk = make_real_disk(loop);
  Host host{loop, random, network, *disk};

  asio::signal_set& catch_stop_signals() {
    if (stop_signals) return *stop_signals;
    stop_signals.emplace(loop.io(), SIGINT, SIGTERM);
    stop_signals->async_wait([this](const auto& /*error*/, int /*signal*/) {
      stopping = true;
      stopped.notify();
    });
    return *stop_signals;
  }

  std::optional<asio::signal_set> stop_signals;
  bool stopping = false;
  Signal stopped{loop};
};

RealHost::RealHost(Credentials credentials)
    : parts_(std::make_unique<Parts>(std::move(credentials))) {
  allow_many_files();  // A gateway has a connection from every recorder and room.
}

RealHost::~RealHost() = default;

Host& RealHost::host() { return parts_->host; }
asio::io_context& RealHost::io() { return parts_->loop.io(); }
uint64_t RealHost::bytes_sent() const { return parts_->network.bytes_sent(); }
void RealHost::run_until(const std::function<bool()>& done) { parts_->loop.run_until(done); }

Task<> RealHost::readable(int fd) { return wait_for_fd(parts_->loop, fd, Descriptor::wait_read); }
Task<> RealHost::writable(int fd) { return wait_for_fd(parts_->loop, fd, Descriptor::wait_write); }

Task<> RealHost::stop_requested() {
  parts_->catch_stop_signals();
  while (!parts_->stopping) co_await parts_->stopped.wait();
}

void RealHost::stop_with_terminal() {
  struct sigaction before = {};
  ::sigaction(SIGHUP, nullptr, &before);
  if (before.sa_handler != SIG_IGN) parts_->catch_stop_signals().add(SIGHUP);
}

}  // namespace tickrec::os
