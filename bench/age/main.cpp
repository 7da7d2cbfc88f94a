// Ages a cluster of one gateway and three recorders by millions of releases, refusals and ended
// sessions, and compares it with the same cluster when young. Both have the same marks, and have
// just been under the same load.
#include <CLI/CLI.hpp>
#include <deque>

#include "gateway/fake_inventories.hpp"
#include "server.hpp"

namespace tickrec::age {
namespace {

using namespace std::chrono_literals;
using namespace protocol;

constexpr size_t kEventsInRound = 3000;   // A third of each kind.
constexpr size_t kYoungEvents = 300'000;  // Enough to keep up the load for longer than kRecency.
constexpr size_t kCallsAtOnce = 64;
constexpr size_t kRepeats = 7;

using Figures = std::vector<std::pair<std::string, double>>;

double median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

class Bench {
 public:
  Bench(os::Host& host, const os::Path& folder, unsigned port, size_t marks)
      : host_(host), marks_(marks), gateway_({address(port), address(port)}) {
    for (unsigned i = 1; i <= 3; ++i) {
      recorders_.emplace_back(
          std::vector<std::string>{address(port + i), address(port), folder / std::to_string(i)});
    }
  }

  os::Task<> run(size_t events) {
    for (const Server& recorder : recorders_) co_await insist(recorder, Ping());
    for (size_t i = 0; i < marks_; ++i) {
      co_await send_to_all(new_keep());
    }
    co_await age(kYoungEvents);
    const Figures young = co_await measure();
    co_await age(events);
    const Figures old = co_await measure();
    fmt::print("{:<52}{:>10}{:>10}{:>8}\n", "", "young", "old", "ratio");
    for (size_t i = 0; i < young.size(); ++i) {
      fmt::print("{:<52}{:>10.2f}{:>10.2f}{:>8.2f}\n", young[i].first, young[i].second,
                 old[i].second, old[i].second / young[i].second);
    }
  }

 private:
  static os::Address address(unsigned port) { return fmt::format("127.0.0.1:{}", port); }

  template <typename Request>
  os::Task<typename Request::Reply> insist(const Server& server, Request request) {
    for (const os::Time deadline = host_.loop.now() + 1min;;) {
      auto reply = co_await os::attempt(call(host_, server.address(), request, 30s));
      if (reply) co_return std::move(*reply);
      if (host_.loop.now() > deadline) throw Error(reply.error());
      co_await os::sleep(host_.loop, 2ms);
    }
  }
  template <typename Request>
  os::Task<> deliver(const Server& server, Request request) {
    co_await insist(server, std::move(request));
  }
  template <typename Request>
  os::Task<> send(const Server& server, const Request& request) {
    while (calls_.pending() >= kCallsAtOnce) *(co_await calls_.next())->outcome;
    calls_.add(0, deliver(server, request));
  }
  template <typename Request>
  os::Task<> send_to_all(Request request) {
    for (const Server& recorder : recorders_) co_await send(recorder, request);
  }
  os::Task<> finish_calls() {
    while (calls_.pending() > 0) *(co_await calls_.next())->outcome;
  }

  Keep new_keep() {
    Keep keep;
    format::Hold& hold = *keep.mutable_hold() = gateway::testing::fake_hold(
        host_.random, gateway::testing::fake_session(host_.random), "enemies take no damage");
    keep.add_objects(host_.random.bytes(1000));
    *hold.add_pieces() =
        format::pack(format::Piece::LOG, {}, {format::Object(keep.objects(0))}).piece;
    return keep;
  }

  // One release in a hundred ends a hold and a fact. The others cost the same once they are old.
  os::Task<> age(size_t events) {
    for (size_t done = 0; done < events; done += kEventsInRound) {
      Append records;
      for (size_t i = 0; i < kEventsInRound / 3; ++i) {
        format::Tombstone& refusal = *records.add_tombstones();
        refusal.set_mark(host_.random.id<MarkId>().bytes());
        refusal.set_hold(host_.random.id<HoldId>().bytes());
        format::Tombstone& release = *records.add_tombstones();
        release.set_mark(host_.random.id<MarkId>().bytes());
        release.set_by("engineer");
        release.set_unix_ms(host_.loop.unix_ms());
        if (i % 100 == 0) {
          const Keep keep = new_keep();
          release.set_mark(keep.hold().mark().id());
          format::Fact& fact = *records.add_facts();
          fact.set_mark(release.mark());
          fact.set_id("proof");
          co_await send_to_all(keep);
        }
        protocol::Store session;
        *session.mutable_session() = gateway::testing::fake_session(host_.random);
        session.set_ended(true);
        co_await send(recorders_[i % recorders_.size()], session);
      }
      co_await finish_calls();
      co_await send_to_all(records);
      if (done % (100 * kEventsInRound) == 0) fmt::print(stderr, "{} of {} events\n", done, events);
      // Each round waits for the gateway to hear the one before, so that it misses none.
      if (!last_release_.empty()) co_await wait_until_heard();
      last_release_ = to_hex(records.tombstones().rbegin()->mark());
    }
    co_await finish_calls();
    co_await os::sleep(host_.loop, 4 * kRecency);
  }

  os::Task<> wait_until_heard() {
    DescribeMark describe;
    describe.set_mark(last_release_);
    co_await insist(gateway_, describe);
  }

  os::Task<> wait_until_listed() {
    for (;; co_await os::sleep(host_.loop, 20ms)) {
      const GetStatus::Reply status = co_await insist(gateway_, GetStatus());
      if (status.marks().at(MarkSummary::HELD) == marks_) co_return;
    }
  }

  os::Task<Figures> measure() {
    Server& recorder = recorders_.front();
    Figures figures{{"recorder's memory, MB", recorder.memory_mb()},
                    {"gateway's memory, MB", gateway_.memory_mb()}};
    SearchMarks search;
    search.mutable_filter()->set_text("damage");
    search.set_limit(50);
    std::vector<double> times;
    for (size_t i = 0; i < 10 * kRepeats; ++i) times.push_back(co_await time_ms(gateway_, search));
    figures.emplace_back("a search of all marks, ms", median(std::exchange(times, {})));

    Append releases;
    for (size_t i = 0; i < 100 * kRepeats; ++i) {
      const Keep keep = new_keep();
      times.push_back(co_await time_ms(recorder, keep));
      releases.add_tombstones()->set_mark(keep.hold().mark().id());
    }
    co_await send_to_all(releases);
    co_await finish_calls();
    figures.emplace_back("a new hold, ms", median(times));

    co_await measure_restarts("recorder", recorder, figures);
    co_await measure_restarts("gateway", gateway_, figures);
    const GetStatus::Reply status = co_await insist(gateway_, GetStatus());
    figures.emplace_back("a recorder's tombstones on disk, MB",
                         static_cast<double>(status.recorders(0).usage().archive().bytes()) / 1e6);
    co_return figures;
  }

  template <typename Request>
  os::Task<double> time_ms(const Server& server, Request request) {
    const os::Time start = host_.loop.now();
    co_await insist(server, std::move(request));
    co_return (host_.loop.now() - start) / 1.0ms;
  }

  os::Task<> measure_restarts(std::string name, Server& server, Figures& figures) {
    std::vector<double> times;
    std::vector<double> cpu;
    std::vector<double> memory;
    for (size_t i = 0; i < kRepeats; ++i) {
      co_await wait_until_listed();
      const os::Time start = host_.loop.now();
      server.restart();
      if (&server == &gateway_) {
        co_await wait_until_listed();
      } else {
        co_await insist(server, Ping());
      }
      times.push_back((host_.loop.now() - start) / 1.0ms);
      cpu.push_back(server.cpu_ms());
      memory.push_back(server.memory_mb());
      co_await os::sleep(host_.loop, 1s);
    }
    figures.emplace_back(name + "'s restart, ms", median(times));
    figures.emplace_back(name + "'s restart, CPU ms", median(cpu));
    figures.emplace_back(name + "'s memory after it, MB", median(memory));
  }

  os::Host& host_;
  size_t marks_;
  Server gateway_;
  std::deque<Server> recorders_;
  std::string last_release_;
  os::Group<int> calls_{host_.loop};
};

}  // namespace
}  // namespace tickrec::age

int main(int argc, char** argv) {
  using namespace tickrec;
  size_t events = 10'000'000;
  size_t marks = 20'000;
  unsigned port = 17'400;
  std::string folder;
  std::vector<std::string> served;
  CLI::App app("Compares an old cluster with a young one. Example: age-bench /tmp/age-bench");
  app.add_option("FOLDER", folder, "A new one, for about 2 GB. It is removed at the end");
  app.add_option("--events", events, "Releases, refusals and ended sessions, together");
  app.add_option("--marks", marks, "Those that stay");
  app.add_option("--port", port, "The first of four");
  app.add_option("--serve", served)->group("");
  CLI11_PARSE(app, argc, argv);
  if (!served.empty()) {
    age::serve(served);
    return 0;
  }
  if (folder.empty() || !std::filesystem::create_directory(folder))
    return app.exit(CLI::ValidationError("FOLDER", "it must be a new folder"));
  {
    os::RealHost real({.token = "bench"});
    age::Bench bench(real.host(), folder, port, marks);
    real.run(bench.run(events));
  }
  std::filesystem::remove_all(folder);
}
