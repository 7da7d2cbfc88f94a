// One gateway, on a thread of its own, under the inventories and requests of a large fleet. The
// recorders and rooms are fakes. Each has its own connection, which is encrypted if the system lets
// the benchmark have a network of its own.
#include <CLI/CLI.hpp>

#include "base/limits.hpp"
#include "base/log.hpp"
#include "format/compression.hpp"
#include "gateway/fake_inventories.hpp"
#include "load/isolation.hpp"
#include "os/signing.hpp"
#include "os/tcp_network.hpp"
#include "protocol/heartbeat.hpp"
#include "threads.hpp"

namespace tickrec::gateway {
namespace {

using namespace protocol;
using namespace testing;

constexpr size_t kProbed = 3;  // The first recorders, which hold the mark that is located.
constexpr size_t kNeighbours = 5;
constexpr size_t kCounters = 15;  // About as many as a recorder reports.
constexpr size_t kRoomsAtOnce = 1000;

struct Options {
  size_t recorders = 2500;
  size_t rooms = 10'000;
  size_t ended_sessions = 100'000;
  size_t marks = 50'000;
  size_t delegates = 0;
  bool listing = false;
};

// A machine's own connections.
struct Machine {
  Machine(os::RealHost& real, const os::Credentials& credentials)
      : network(real.io(), real.loop(), credentials),
        host{real.loop(), real.host().random, network, real.host().disk} {}

  os::TcpNetwork network;
  os::Host host;
};

// Sends a bundle a second, as a real one does among a thousand recorders.
class Delegate {
 public:
  Delegate(os::RealHost& real, const os::Credentials& credentials, os::Address gateway)
      : machine_(real, credentials),
        gateway_(std::move(gateway)),
        sent_(real.loop()),
        tasks_(real.loop()) {
    tasks_.spawn(run());
  }

  os::Task<Inventory::Reply> pass_on(const Inventory& inventory) {
    std::optional<Bytes> reply;
    bundled_.add_inventories(inventory.SerializeAsString());
    replies_.push_back(&reply);
    while (!reply) co_await sent_.wait();
    co_return format::parse<Inventory::Reply>(*reply, "a reply");
  }

 private:
  os::Task<> run() {
    os::Host& host = machine_.host;
    for (co_await os::sleep(host.loop, host.random.up_to(1s));; co_await os::sleep(host.loop, 1s)) {
      Bundle bundle;
      bundle.set_inventories(format::compress(std::exchange(bundled_, {}).SerializeAsString()));
      const std::vector<std::optional<Bytes>*> replies = std::exchange(replies_, {});
      const Bundle::Reply answered = co_await call(host, gateway_, bundle, 1min);
      const auto answers = format::parse<Relay::Reply>(
          format::decompress(answered.deliveries(), limits::kMessageBytes), "a reply");
      for (int place = 0; place < answers.deliveries_size(); ++place)
        *replies.at(place) = answers.deliveries(place).reply();
      sent_.notify();
    }
  }

  Machine machine_;
  const os::Address gateway_;
  Bundle::Inventories bundled_;
  std::vector<std::optional<Bytes>*> replies_;
  os::Signal sent_;
  os::Scope tasks_;
};

class Bench {
 public:
  Bench(os::RealHost& real, const os::Credentials& credentials, const std::string& ip,
        const Options& options)
      : real_(real),
        host_(real.host()),
        credentials_(credentials),
        ip_(ip),
        options_(options),
        streams_(options.recorders),
        tasks_(host_.loop) {
    for (size_t i = 0; i < options.recorders; ++i) {
      recorders_.emplace_back(host_.random, fmt::format("m{}", i), fmt::format("z{}", i % 3));
      // With no port, an order goes nowhere. It fails, and is planned again and again.
      recorders_[i].info.set_address(recorders_[i].info.machine());
      for (size_t counter = 0; counter < kCounters; ++counter)
        (*recorders_[i].usage.mutable_counters())[fmt::format("written_{}_bytes", counter)] = i;
    }
    for (size_t i = 0; i < options.rooms + options.ended_sessions; ++i)
      add_session(i < options.rooms);
    for (size_t i = 0; i < options.marks; ++i) add_mark();
  }

  os::Task<> run() {
    start();
    fmt::print("{:<40}{:>8}{:>8}   locating a mark meanwhile, ms\n", "", "ms", "CPU ms");
    co_await measure("index rebuilt", rebuild());
    if (options_.listing) co_return co_await search_beside_listing();
    co_await measure("a third of the recorders list again", restart_a_third());
    tasks_.spawn(press_f8());
    co_await measure("inventories, and 25 marks a second", pause(10s));
    co_await measure("every room connects and is placed", place_all_rooms());
    co_await measure("searches", time_requests());
    for (size_t i = kProbed; i < recorders_.size(); ++i)
      recorders_[i].silent = host_.random.below(20) == 0;
    co_await measure("a twentieth fall silent; repair fails", pause(kGrace + 10s));
    for (FakeRecorder& recorder : recorders_) recorder.usage.set_held_bytes(990);
    co_await pause(2s);
    co_await measure("every room is placed, on full shares", place_all_rooms());
    fmt::print("{}", request_times_);
  }

 private:
  void start() {
    const format::Hold probed = fake_hold(host_.random, sessions_.front());
    gateway_.emplace(credentials_, ip_ + ":0");
    while (delegates_.size() < options_.delegates)
      delegates_.emplace_back(real_, credentials_, (*gateway_)->address);
    prober_.emplace(credentials_, (*gateway_)->address, probed);
    for (size_t i = 0; i < kProbed; ++i) {
      recorders_[i].info.set_address((*prober_)->holders[i]);
      recorders_[i].add(probed);
    }
    for (size_t i = 0; i < recorders_.size(); ++i) {
      for (size_t next = i + 1; next <= i + kNeighbours; ++next)
        *recorders_[i].next.add_neighbours() = recorders_[next % recorders_.size()].info;
      listings_.push_back(recorders_[i].next);
    }
  }

  os::Task<> measure(const char* what, os::Task<> phase) {
    (*prober_)->take_times_ms(Prober::kLocating);
    const os::Time start = host_.loop.now();
    const Milliseconds cpu_before = gateway_->cpu();
    co_await phase;
    fmt::print("{:<40}{:>8.0f}{:>8.0f}", what, Milliseconds(host_.loop.now() - start).count(),
               (gateway_->cpu() - cpu_before).count());
    co_await pause(200ms);
    print_times(Prober::kLocating);
  }

  void print_times(Prober::Kind kind) {
    const std::vector<double> times = (*prober_)->take_times_ms(kind);
    fmt::print("   median {:.1f}, p99 {:.1f}, worst {:.1f}\n", times.at(times.size() / 2),
               times[times.size() * 99 / 100], times.back());
    std::ignore = std::fflush(stdout);
  }

  os::Task<> search_beside_listing() {
    tasks_.spawn(press_f8());
    co_await pause(kGrace + kSettle);  // Repair looks once more at each mark that is new to it.
    co_await measure("inventories, and 25 marks a second", pause(15s));
    (*prober_)->searches = true;
    os::Credentials of_lister = credentials_;
    of_lister.token = "lister";
    for (const size_t at_once : {0, 1, 16}) {
      const Thread<Lister> lister(of_lister, (*gateway_)->address, at_once);
      const std::string what = fmt::format("one client reads {} lists at once", at_once);
      co_await measure(what.c_str(), pause(15s));
      fmt::print("{:<56}",
                 fmt::format("  {} marks listed; the newest 20", lister->marks_listed.load()));
      print_times(Prober::kNewest);
      fmt::print("{:<56}", "  three words");
      print_times(Prober::kWords);
    }
  }

  os::Task<> pause(os::Duration time) { co_await os::sleep(host_.loop, time); }

  os::Task<> rebuild() {
    for (size_t i = 0; i < recorders_.size(); ++i) tasks_.spawn(report(i));
    while (listed_ < recorders_.size()) co_await pause(20ms);
    const SearchMarks all;
    const SearchMarks::Reply found = co_await ask(all, host_);
    TICKREC_ASSERT(found.total() == options_.marks + 1);
  }

  os::Task<> restart_a_third() {
    for (size_t i = kProbed; i < recorders_.size(); i += 3) {
      recorders_[i].restart();
      recorders_[i].next = listings_[i];
      --listed_;
    }
    while (listed_ < recorders_.size()) co_await pause(20ms);
  }

  template <typename Request>
  os::Task<typename Request::Reply> ask(const Request& request, os::Host& from) {
    return call(from, (*gateway_)->address, request, 1min);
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

  // A listing goes a thousand holds at a time, and reports keep the pace that the gateway sets.
  os::Task<> report(size_t index) {
    FakeRecorder& recorder = recorders_[index];
    co_await pause(host_.random.up_to(1s));
    Machine machine(real_, credentials_);
    WorkerNews news;
    news.add_workers()->mutable_load()->set_address(recorder.info.address() + ":7420");
    news.mutable_workers(0)->mutable_load()->set_machine(recorder.info.machine());
    bool listing = false;
    os::Duration period = protocol::kHeartbeat;
    for (uint64_t reports = 1; !recorder.silent; ++reports) {
      Inventory inventory = recorder.take_inventory();
      listing = listing || inventory.first();
      if (inventory.holds_size() > 1000) {
        inventory.mutable_holds()->Swap(recorder.next.mutable_holds());
        while (inventory.holds_size() < 1000) {
          inventory.mutable_holds()->AddAllocated(recorder.next.mutable_holds()->ReleaseLast());
        }
        inventory.set_more(true);
      }
      inventory.set_heartbeat_ms(period / 1ms);
      inventory.set_workers(news.SerializeAsString());
      os::Task<Inventory::Reply> sending =
          delegates_.empty() ? ask(inventory, machine.host)
                             : delegates_[index % delegates_.size()].pass_on(inventory);
      const Inventory::Reply reply = co_await sending;
      period = heartbeat_of(reply);
      if (inventory.more()) continue;
      if (std::exchange(listing, false)) ++listed_;
      const os::Time due = host_.loop.now() + period;
      co_await pause(std::chrono::milliseconds(reply.news_gap_ms()));
      while (recorder.next.holds().empty() && host_.loop.now() < due) co_await pause(100ms);
      for (const auto* session : streams_[index]) {
        recorder.add(*session, {Step(0), Step(900 + 30 * reports)}, true);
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
      co_await ask(request, host_);
      times.push_back(Milliseconds(host_.loop.now() - start).count());
      co_await os::sleep(host_.loop, 20ms);
    }
    std::ranges::sort(times);
    request_times_ += fmt::format("{:<40}{:>8.1f} ms, worst {:.1f}\n", what,
                                  times[times.size() / 2], times.back());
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
    os::Group<size_t> rooms(host_.loop);
    for (size_t room = 0; room < options_.rooms || rooms.pending() > 0;) {
      while (room < options_.rooms && rooms.pending() < kRoomsAtOnce) {
        rooms.add(room, place(sessions_[room].map()));
        ++room;
      }
      const auto placed = co_await rooms.next();
      TICKREC_ASSERT(static_cast<bool>(placed->outcome));
    }
  }

  os::Task<> place(std::string map) {
    Machine machine(real_, credentials_);
    Place request;
    request.set_session(host_.random.id<SessionId>().bytes());
    request.set_map(map);
    request.set_count(5);
    const Place::Reply placed = co_await ask(request, machine.host);
    TICKREC_ASSERT(placed.recorders_size() >= 3);
  }

  os::RealHost& real_;
  os::Host& host_;
  os::Credentials credentials_;
  std::string ip_;
  Options options_;
  std::deque<FakeRecorder> recorders_;
  std::deque<format::SessionInfo> sessions_;
  std::vector<std::vector<const format::SessionInfo*>> streams_;  // Of each recorder.
  std::vector<Inventory> listings_;
  size_t listed_ = 0;
  std::string request_times_;
  std::string newest_mark_;
  std::optional<Thread<OpenGateway>> gateway_;
  std::optional<Thread<Prober>> prober_;
  std::deque<Delegate> delegates_;
  os::Scope tasks_;
};

}  // namespace
}  // namespace tickrec::gateway

int main(int argc, char** argv) {
  using namespace tickrec;
  gateway::Options options;
  CLI::App app(
      "Times one gateway under a large fleet. Example: gateway-bench --recorders 5 --rooms 20");
  app.add_option("--recorders", options.recorders)->check(CLI::Range(5, 100'000));
  app.add_option("--rooms", options.rooms)->check(CLI::PositiveNumber);
  app.add_option("--ended-sessions", options.ended_sessions);
  app.add_option("--marks", options.marks)->check(CLI::PositiveNumber);
  app.add_option("--delegates", options.delegates, "0: each recorder calls the gateway itself");
  app.add_flag("--listing", options.listing, "Time searches while one client lists every mark");
  CLI11_PARSE(app, argc, argv);

  log::set_level(log::Level::kError);
  const std::string ip = load::enter_private_network();
  fmt::print("{} recorders, {} rooms, {} ended sessions, {} marks of four holds, {}encrypted\n",
             options.recorders, options.rooms, options.ended_sessions, options.marks,
             ip.starts_with("127.") ? "not " : "");
  const os::Identity authority = os::make_authority();
  const os::Identity server = os::make_server_identity(authority);
  const os::Credentials credentials{"bench", authority.certificate, server.certificate,
                                    server.private_key};
  os::RealHost real(credentials);
  gateway::Bench bench(real, credentials, ip, options);
  real.run(bench.run());
}
