// One gateway, on a thread of its own, under the inventories and requests of a large fleet. The
// recorders are fakes that share a few loopback connections, so TLS and idle sockets are left out.
#include <pthread.h>

#include <CLI/CLI.hpp>
#include <future>
#include <thread>

#include "base/log.hpp"
#include "gateway/fake_inventories.hpp"
#include "gateway/gateway.hpp"
#include "gateway/timing.hpp"
#include "os/real_host.hpp"

namespace tickrec::gateway {
namespace {

using namespace protocol;
using namespace testing;
using Milliseconds = std::chrono::duration<double, std::milli>;

struct Options {
  size_t recorders = 2500;
  size_t rooms = 10'000;
  size_t ended_sessions = 100'000;
  size_t marks = 50'000;
};

class GatewayThread {
 public:
  GatewayThread() : thread_([this] { serve(); }), address_(started_.get_future().get()) {}
  ~GatewayThread() {
    stopping_ = true;
    thread_.join();
  }

  const os::Address& address() const { return address_; }
  Milliseconds cpu() {
    clockid_t clock{};
    timespec time{};
    ::pthread_getcpuclockid(thread_.native_handle(), &clock);
    ::clock_gettime(clock, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  }

 private:
  void serve() {
    os::RealHost real;
    Gatekeeper gatekeeper(real.loop(), [](const std::string& token) {
      return Caller{token, token, Role::kServer, INT64_MAX};
    });
    const Gateway gateway(real.host(), {.listen = "127.0.0.1:0"}, gatekeeper);
    started_.set_value(gateway.address());
    real.run(until_stopped(real.loop()));
  }
  os::Task<> until_stopped(os::Loop& loop) const {
    while (!stopping_) co_await os::sleep(loop, 100ms);
  }

  std::atomic<bool> stopping_ = false;
  std::promise<os::Address> started_;
  std::thread thread_;
  os::Address address_;
};

class Bench {
 public:
  Bench(os::Host& host, const Options& options)
      : host_(host), options_(options), streams_(options.recorders), tasks_(host.loop) {
    for (size_t i = 0; i < options.recorders; ++i) {
      recorders_.emplace_back(host.random, fmt::format("m{}", i), fmt::format("z{}", i % 3));
    }
    for (size_t i = 0; i < options.rooms + options.ended_sessions; ++i)
      add_session(i < options.rooms);
    for (size_t i = 0; i < options.marks; ++i) add_mark();
  }

  os::Task<> run() {
    gateway_.emplace();
    // Nothing needs repair. If an order is given all the same, an address with no port goes
    // nowhere.
    for (FakeRecorder& recorder : recorders_) recorder.info.set_address(recorder.info.machine());
    const os::Time start = host_.loop.now();
    for (size_t i = 0; i < recorders_.size(); ++i) tasks_.spawn(report(i));
    while (listed_ < recorders_.size()) co_await os::sleep(host_.loop, 20ms);
    const SearchMarks all;
    const SearchMarks::Reply found = co_await ask(all);
    TICKREC_ASSERT(found.total() == options_.marks);
    fmt::print("{:<34}{:>9.0f} ms, of which {:.0f} were its CPU\n", "index rebuilt",
               Milliseconds(host_.loop.now() - start).count(), gateway_->cpu().count());

    co_await os::sleep(host_.loop, 3s);
    tasks_.spawn(press_f8());
    const Milliseconds before = gateway_->cpu();
    co_await os::sleep(host_.loop, 10s);
    fmt::print("{:<34}{:>9.1f} % of a core\n", "inventories and 25 marks a second",
               100 * ((gateway_->cpu() - before) / 10s));
    co_await time_requests();
    co_await place_all_rooms();
  }

 private:
  template <typename Request>
  os::Task<typename Request::Reply> ask(const Request& request, os::Lane lane = os::Lane::kUrgent) {
    return call(host_, gateway_->address(), request, 1min, lane);
  }
  size_t holder(const format::SessionInfo& session, size_t copy) const {
    return std::hash<Bytes>()(session.id()) % (recorders_.size() - 2) + copy;
  }

  void add_session(bool live) {
    const std::string map = fmt::format("map-{}", host_.random.below(40));
    const format::SessionInfo& session = sessions_.emplace_back(fake_session(host_.random, map));
    for (size_t copy = 0; copy < 3; ++copy) {
      recorders_[holder(session, copy)].add(session, {Step(0), Step(900)}, live);
      if (live) streams_[holder(session, copy)].push_back(&session);
    }
  }

  // With the follow-up holds of a real one.
  void add_mark() {
    const format::SessionInfo& session = sessions_[host_.random.below(sessions_.size())];
    const std::string note =
        fmt::format("enemies stopped taking damage near gate {}", host_.random.below(100));
    format::Hold hold = fake_hold(host_.random, session, note);
    hold.mutable_mark()->set_tester(fmt::format("tester-{}", host_.random.below(300)));
    hold.mutable_mark()->set_made_unix_ms(host_.loop.unix_ms());
    newest_mark_ = to_hex(hold.mark().id());
    for (const auto purpose : {format::Hold::WINDOW, format::Hold::SHORTCUT,
                               format::Hold::AFTERMATH, format::Hold::LEAD_UP}) {
      hold = follow_up(host_.random, std::move(hold), purpose);
      for (size_t copy = 0; copy < 3; ++copy) recorders_[holder(session, copy)].add(hold);
    }
  }

  // A listing goes a thousand holds at a time, as a real one does.
  os::Task<> report(size_t index) {
    FakeRecorder& recorder = recorders_[index];
    co_await os::sleep(host_.loop, host_.random.up_to(1s));
    for (uint64_t second = 0;;) {
      Inventory inventory = recorder.take_inventory();
      if (inventory.holds_size() > 1000) {
        inventory.mutable_holds()->Swap(recorder.next.mutable_holds());
        while (inventory.holds_size() < 1000) {
          inventory.mutable_holds()->AddAllocated(recorder.next.mutable_holds()->ReleaseLast());
        }
        inventory.set_more(true);
      }
      co_await ask(inventory, os::Lane::kBulk);
      if (inventory.more()) continue;
      if (second++ == 0) ++listed_;
      co_await os::sleep(host_.loop, 1s);
      for (const auto* session : streams_[index]) {
        recorder.add(*session, {Step(0), Step(900 + 30 * second)}, true);
      }
    }
  }

  os::Task<> press_f8() {
    for (;;) {
      co_await os::sleep(host_.loop, 40ms);
      add_mark();
    }
  }

  template <typename Request>
  os::Task<> time(const char* what, Request request) {
    std::vector<double> times;
    while (times.size() < 40) {
      const os::Time start = host_.loop.now();
      co_await ask(request);
      times.push_back(Milliseconds(host_.loop.now() - start).count());
      co_await os::sleep(host_.loop, 20ms);
    }
    std::ranges::sort(times);
    fmt::print("{:<34}{:>9.1f} ms, worst {:.1f}\n", what, times[times.size() / 2], times.back());
  }

  os::Task<> time_requests() {
    DescribeMark describe;
    describe.set_mark(newest_mark_);
    SearchMarks marks;
    marks.set_limit(100);
    co_await time("newest 100 marks", marks);
    marks.mutable_filter()->set_text("Damage gate 42");
    co_await time("marks by three words", marks);
    marks.clear_filter();
    marks.set_usage(true);
    co_await time("usage by owner", marks);
    co_await time("one mark", describe);
    SearchSessions sessions;
    sessions.set_limit(100);
    co_await time("newest 100 sessions", sessions);
    const GetStatus status;
    co_await time("status", status);
  }

  os::Task<> place_all_rooms() {
    os::Group<size_t, Place::Reply> calls(host_.loop);
    const os::Time start = host_.loop.now();
    for (size_t room = 0; room < options_.rooms; ++room) {
      Place place;
      place.set_session(host_.random.id<SessionId>().bytes());
      place.set_map(sessions_[room].map());
      place.set_count(5);
      calls.add(room, ask(place));
    }
    while (auto placed = co_await calls.next())
      TICKREC_ASSERT(!placed->outcome->recorders().empty());
    fmt::print("{:<34}{:>9.0f} ms\n", "every room placed at once",
               Milliseconds(host_.loop.now() - start).count());
  }

  os::Host& host_;
  Options options_;
  std::deque<FakeRecorder> recorders_;
  std::deque<format::SessionInfo> sessions_;
  std::vector<std::vector<const format::SessionInfo*>> streams_;  // Of each recorder.
  size_t listed_ = 0;
  std::string newest_mark_;
  std::optional<GatewayThread> gateway_;
  os::Scope tasks_;
};

}  // namespace
}  // namespace tickrec::gateway

int main(int argc, char** argv) {
  using namespace tickrec;
  gateway::Options options;
  CLI::App app(
      "Times one gateway under a large fleet. Example: gateway-bench --recorders 5 --rooms 20");
  app.add_option("--recorders", options.recorders)->check(CLI::Range(3, 100'000));
  app.add_option("--rooms", options.rooms)->check(CLI::PositiveNumber);
  app.add_option("--ended-sessions", options.ended_sessions);
  app.add_option("--marks", options.marks)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  log::set_level(log::Level::kWarning);
  fmt::print("{} recorders, {} rooms, {} ended sessions, {} marks of four holds\n",
             options.recorders, options.rooms, options.ended_sessions, options.marks);
  os::RealHost real({.token = "bench"});
  gateway::Bench bench(real.host(), options);
  real.run(bench.run());
}
