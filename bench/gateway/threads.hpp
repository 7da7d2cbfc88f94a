#pragma once

#include <pthread.h>

#include <future>
#include <mutex>
#include <thread>

#include "gateway/gateway.hpp"
#include "gateway/timing.hpp"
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

struct OpenGateway {
  OpenGateway(os::Host& host, const os::Address& listen)
      : gatekeeper(host.loop, as_a_server),
        gateway(host, {.listen = listen}, gatekeeper),
        address(gateway.address()) {}

  protocol::Gatekeeper gatekeeper;
  Gateway gateway;
  const os::Address address;
};

// Is the three holders of one mark, and locates it a hundred times a second.
class Prober {
 public:
  Prober(os::Host& host, os::Address gateway, const format::Hold& hold)
      : host_(host), gatekeeper_(host.loop, as_a_server), tasks_(host.loop) {
    protocol::ListHolds::Reply holds;
    *holds.add_holds() = hold;
    while (holders.size() < 3) {
      protocol::Server& server = servers_.emplace_back(host, gatekeeper_, "127.0.0.1:0");
      server.on<protocol::ListHolds>(protocol::kServers, [holds](auto, auto) { return holds; });
      holders.push_back(server.address());
    }
    tasks_.spawn(probe(std::move(gateway), to_hex(hold.mark().id())));
  }

  // Since the last call, in order. One that failed counts as its timeout.
  std::vector<double> take_times_ms() {
    const std::scoped_lock lock(mutex_);
    std::ranges::sort(times_ms_);
    return std::exchange(times_ms_, {});
  }

  std::vector<os::Address> holders;

 private:
  os::Task<> probe(os::Address gateway, std::string mark) {
    protocol::LocateMark request;
    request.set_mark(mark);
    for (;;) {
      tasks_.spawn(time(protocol::call(host_, gateway, request, kRequestTime)));
      co_await os::sleep(host_.loop, 10ms);
    }
  }
  os::Task<> time(os::Task<protocol::LocateMark::Reply> locating) {
    const os::Time start = host_.loop.now();
    const auto located = co_await os::attempt(std::move(locating));
    const Milliseconds took = located ? host_.loop.now() - start : os::Duration(kRequestTime);
    const std::scoped_lock lock(mutex_);
    times_ms_.push_back(took.count());
  }

  os::Host& host_;
  protocol::Gatekeeper gatekeeper_;
  std::deque<protocol::Server> servers_;
  std::mutex mutex_;
  std::vector<double> times_ms_;
  os::Scope tasks_;
};

}  // namespace tickrec::gateway
