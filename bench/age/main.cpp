// Ages a cluster of one gateway and three recorders by millions of releases, refusals and ended
// sessions, and compares it with a young one. Both have as many marks, have been under the same
// load, and are measured in turn.
#include <CLI/CLI.hpp>
#include <deque>

#include "gateway/fake_inventories.hpp"
#include "server.hpp"

namespace tickrec::age {
namespace {

using namespace std::chrono_literals;
using namespace protocol;

constexpr size_t kEventsInRound = 6000;   // A third of each kind.
constexpr size_t kYoungEvents = 300'000;  // Enough to keep up the load for longer than kRecency.
constexpr size_t kCallsAtOnce = 64;
constexpr size_t kRepeats = 9;

double median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

class Cluster {
 public:
  Cluster(os::Host& host, const os::Path& folder, unsigned port, size_t marks)
      : host_(host), marks_(marks), gateway_({address(port), address(port)}) {
    for (unsigned i = 1; i <= 3; ++i) {
      recorders_.emplace_back(std::vector<std::string>{address(port + i), address(port),
                                                       folder / std::to_string(port + i)});
    }
  }

  os::Task<> live_through(size_t events) {
    for (const Server& recorder : recorders_) co_await insist(recorder, Ping());
    for (size_t i = 0; i < marks_; ++i) co_await send_to_all(new_keep());
    co_await age(events);
  }

  void note_resident_memory() {
    samples["recorder: resident, MB"].push_back(recorders_.front().memory_mb());
    samples["gateway: resident, MB"].push_back(gateway_.memory_mb());
  }

  os::Task<> time_requests() {
    constexpr int kHolds = 5;
    SearchMarks search;
    search.mutable_filter()->set_text("damage");
    search.set_limit(50);
    co_await time("gateway: a search of all marks", gateway_, search);
    for (int i = 0; i < kHolds; ++i) {
      const Keep keep = new_keep();
      timed_marks_.add_tombstones()->set_mark(keep.hold().mark().id());
      co_await time("recorder: a new hold", recorders_.front(), keep);
    }
  }

  os::Task<> note_heaps() {
    timed_marks_.set_purged(true);
    co_await send_to_all(timed_marks_);
    co_await finish_calls();
    const GetStatus::Reply status = co_await insist(gateway_, GetStatus());
    samples["recorder: tombstones on disk, MB"].push_back(
        static_cast<double>(status.recorders(0).usage().archive().bytes()) / 1e6);
    samples["gateway: heap in use, MB"].push_back(gateway_.heap_mb());
    samples["recorder: heap in use, MB"].push_back(recorders_.front().heap_mb());
  }

  os::Task<> time_restarts() {
    co_await time_restart("recorder", recorders_.front());
    co_await time_restart("gateway", gateway_);
  }

  std::map<std::string, std::vector<double>> samples;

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

  // One release in a hundred ends a hold. The others cost the same once they are old.
  os::Task<> age(size_t events) {
    for (size_t done = 0; done < events; done += kEventsInRound) {
      Append records;
      records.set_purged(true);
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

  template <typename Request>
  os::Task<> time(std::string name, const Server& server, Request request) {
    const os::Time start = host_.loop.now();
    const double cpu_ms = server.cpu_ms();
    co_await insist(server, std::move(request));
    samples[name + ", ms"].push_back((host_.loop.now() - start) / 1.0ms);
    samples[name + ", CPU ms"].push_back(server.cpu_ms() - cpu_ms);
  }

  os::Task<> time_restart(std::string name, Server& server) {
    co_await wait_until_listed();
    const os::Time start = host_.loop.now();
    server.restart();
    if (&server == &gateway_) {
      co_await wait_until_listed();
    } else {
      co_await insist(server, Ping());
    }
    samples[name + ": restart, ms"].push_back((host_.loop.now() - start) / 1.0ms);
    samples[name + ": restart, CPU ms"].push_back(server.cpu_ms());
    samples[name + ": resident after a restart, MB"].push_back(server.memory_mb());
  }

  os::Host& host_;
  size_t marks_;
  Server gateway_;
  std::deque<Server> recorders_;
  std::string last_release_;
  Append timed_marks_;  // Their releases.
  os::Group<int> calls_{host_.loop};
};

os::Task<> compare(Cluster& young, Cluster& old, size_t events) {
  co_await old.live_through(events);
  co_await young.live_through(kYoungEvents);
  const std::array both{&young, &old};
  for (Cluster* cluster : both) cluster->note_resident_memory();
  for (size_t i = 0; i < 10 * kRepeats; ++i) {
    for (Cluster* cluster : both) co_await cluster->time_requests();
  }
  for (Cluster* cluster : both) co_await cluster->note_heaps();
  for (size_t i = 0; i < kRepeats; ++i) {
    for (Cluster* cluster : both) co_await cluster->time_restarts();
  }
  fmt::print("{:<44}{:>10}{:>10}{:>8}\n", "", "young", "old", "ratio");
  for (const auto& [name, samples] : young.samples) {
    const double then = median(samples);
    const double now = median(old.samples.at(name));
    fmt::print("{:<44}{:>10.2f}{:>10.2f}{:>8.2f}\n", name, then, now, now / then);
  }
}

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
  app.add_option("--port", port, "The first of eight");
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
    age::Cluster young(real.host(), folder, port, marks);
    age::Cluster old(real.host(), folder, port + 4, marks);
    real.run(age::compare(young, old, events));
  }
  std::filesystem::remove_all(folder);
}
