#pragma once

#include <pthread.h>
#include <unistd.h>

#include <future>
#include <mutex>
#include <thread>

#include "gateway/gateway.hpp"
#include "gateway/index/timing.hpp"
#include "os/real_host.hpp"

// What gateway-bench runs beside its fake fleet, which is often too busy to time anything.
namespace tickrec::gateway {

using Milliseconds = std::chrono::duration<double, std::milli>;

inline protocol::Caller as_a_server(const std::string& token) {
  return {token, token, protocol::Role::kServer, INT64_MAX};
}

// Runs a `Service(host, arguments...)` until it is destroyed.
template <typename Service>
class Thread {
 public:
  template <typename... Arguments>
  explicit Thread(const os::Credentials& credentials, Arguments... arguments)
      : thread_([=, this] {
          os::RealHost real(credentials);
          Service service(real.host(), arguments...);
          started_.set_value(&service);
          real.run(until_stopped(real.loop()));
        }),
        service_(started_.get_future().get()) {}
  ~Thread() {
    stopping_ = true;
    thread_.join();
  }

  Service* operator->() const { return service_; }
  Milliseconds cpu() {
    clockid_t clock{};
    timespec time{};
    ::pthread_getcpuclockid(thread_.native_handle(), &clock);
    ::clock_gettime(clock, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  }

 private:
  os::Task<> until_stopped(os::Loop& loop) const {
    while (!stopping_) co_await os::sleep(loop, 100ms);
  }

  std::atomic<bool> stopping_ = false;
  std::promise<Service*> started_;
  std::thread thread_;
  Service* service_;
};

// In TMPDIR, which should be on a disk.
struct TemporaryFolder {
  TemporaryFolder() = default;
  TemporaryFolder(const TemporaryFolder&) = delete;
  ~TemporaryFolder() {
    std::error_code ignored;
    std::filesystem::remove_all(path, ignored);
  }

  const os::Path path =
      std::filesystem::temp_directory_path() / fmt::format("gateway-bench-{}", ::getpid());
};

struct OpenGateway {
  OpenGateway(os::Host& host, const os::Address& listen)
      : gatekeeper(host.loop, as_a_server),
        gateway(host, {.listen = listen, .data = folder.path}, gatekeeper),
        address(gateway.address()) {}

  const TemporaryFolder folder;
  protocol::Gatekeeper gatekeeper;
  Gateway gateway;
  const os::Address address;
};

// Is the three holders of one mark, and locates it a hundred times a second. It also lists the
// newest marks five times a second, and searches by words once.
class Prober {
 public:
  enum Kind : uint8_t { kLocating, kNewest, kWords, kKinds };

  Prober(os::Host& host, os::Address gateway, const format::Hold& hold)
      : host_(host), gatekeeper_(host.loop, as_a_server), tasks_(host.loop) {
    protocol::ListHolds::Reply holds;
    *holds.add_holds() = hold;
    while (holders.size() < 3) {
      protocol::Server& server = servers_.emplace_back(host, gatekeeper_, "127.0.0.1:0");
      server.on<protocol::ListHolds>(protocol::kServers, [holds](auto, auto) { return holds; });
      holders.push_back(server.address());
    }
    protocol::LocateMark locate;
    locate.set_mark(to_hex(hold.mark().id()));
    tasks_.spawn(probe(kLocating, gateway, locate, 10ms));
    protocol::SearchMarks search;
    search.set_limit(20);
    tasks_.spawn(probe(kNewest, gateway, search, 200ms));
    search.mutable_filter()->set_text("Damage gate 42");
    tasks_.spawn(probe(kWords, std::move(gateway), search, 1s));
  }

  // Since the last call, in order. One that failed counts as its timeout.
  std::vector<double> take_times_ms(Kind kind) {
    const std::scoped_lock lock(mutex_);
    std::ranges::sort(times_ms_[kind]);
    return std::exchange(times_ms_[kind], {});
  }

  std::vector<os::Address> holders;
  std::atomic<bool> searches = false;

 private:
  template <typename Request>
  os::Task<> probe(Kind kind, os::Address gateway, Request request, os::Duration period) {
    for (;;) {
      if (kind == kLocating || searches)
        tasks_.spawn(time(kind, protocol::call(host_, gateway, request, kRequestTime)));
      co_await os::sleep(host_.loop, period);
    }
  }
  template <typename Reply>
  os::Task<> time(Kind kind, os::Task<Reply> call) {
    const os::Time start = host_.loop.now();
    const auto reply = co_await os::attempt(std::move(call));
    const Milliseconds took = reply ? host_.loop.now() - start : os::Duration(kRequestTime);
    const std::scoped_lock lock(mutex_);
    times_ms_[kind].push_back(took.count());
  }

  os::Host& host_;
  protocol::Gatekeeper gatekeeper_;
  std::deque<protocol::Server> servers_;
  std::mutex mutex_;
  std::array<std::vector<double>, kKinds> times_ms_;
  os::Scope tasks_;
};

// Reads the list of all marks again and again, `at_once` times side by side.
class Lister {
 public:
  Lister(os::Host& host, const os::Address& gateway, size_t at_once)
      : host_(host), tasks_(host.loop) {
    while (tasks_.size() < at_once) tasks_.spawn(list(gateway));
  }

  std::atomic<uint64_t> marks_listed = 0;

 private:
  os::Task<> list(os::Address gateway) {
    protocol::SearchMarks request;
    request.set_limit(UINT32_MAX);
    for (;;) {
      auto page = co_await os::attempt(protocol::call(host_, gateway, request, kRequestTime));
      if (!page) continue;
      request.set_after(page->next());
      marks_listed += page->marks_size();
    }
  }

  os::Host& host_;
  os::Scope tasks_;
};

}  // namespace tickrec::gateway
