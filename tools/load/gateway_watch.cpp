#include "load/gateway_watch.hpp"

#include <algorithm>

#include "load/recovery.hpp"

namespace tickrec::load {
namespace {

constexpr double kListEveryS = 5;
// With fewer unverified marks, workers may be waiting for more.
constexpr double kBacklog = 100;

os::Task<> time_searches(Run& run) {
  const std::vector<std::string> command{"marks", "--limit", "20"};
  while (true) {
    const double began_s = run.now_s();
    auto answer = co_await os::attempt(run.ask(command, 0s));
    const double ms = answer ? 1000 * (run.now_s() - began_s) : kInfinitelySlow;
    run.findings.cluster.sample("search_ms", ms);
    sample_in_phase(run.findings.cluster, run.workload, began_s, "search_ms", ms);
    co_await run.sleep_until(began_s + 1);
  }
}

// No list is owed while the gateways, or so many recorders that a mark's three may be among them,
// are failing or have just come back.
bool excuses_lists(const Run& run, Machine gateway, const Event& event, double at_s) {
  const Workload& workload = run.workload;
  if (at_s < event.at_s || at_s > event.at_s + event.for_s + kListedWithinS) return false;
  if (event.target == Target::kLastZone)
    return std::ranges::count(run.layout.last_zone(), gateway) > 0;
  const bool whole_machine = event.kind == Kind::kDestroy || event.kind == Kind::kPowerLoss;
  const bool may_hit_gateway = whole_machine && workload.cluster.machines < kMachinesToSpare;
  return event.target == Target::kAnyGateway || event.target == Target::kAllRecorders ||
         may_hit_gateway;
}

os::Task<> note_lists(Run& run, Machine gateway) {
  const std::vector<std::string> command{
      "marks",       "--limit=0",
      "--state=any", fmt::format("--newer-than={}s", kLookBackS),
      "--gateways",  run.layout.address(gateway, Port::kGateway)};
  Listings& listings = run.findings.listings[fmt::format("m{}", gateway)];
  // Gateways are asked in turn.
  co_await run.sleep(seconds(kListEveryS * run.draws("lists", gateway).fraction()));
  while (true) {
    const double began_s = run.now_s();
    auto answer = co_await os::attempt(run.ask(command, 0s));
    const auto excuses = [&](const Event& event) {
      return excuses_lists(run, gateway, event, began_s) ||
             excuses_lists(run, gateway, event, run.now_s());
    };
    if (std::ranges::none_of(run.workload.events, excuses)) listings.looks_s.push_back(began_s);
    for (const Json& mark : answer ? answer->at("marks") : Json::array())
      listings.first_seen_s.try_emplace(mark.at("id"), began_s);
    co_await run.sleep_until(began_s + kListEveryS);
  }
}

os::Task<double> count_marks(const Run& run, std::string proof) {
  const std::vector<std::string> command{"marks", "--limit=1", "--state=any", "--proof", proof};
  const Json answer = co_await run.ask(command, 0s);
  co_return answer.at("total");
}

os::Task<> time_verification(Run& run) {
  struct Count {
    double at_s, verified;
  };
  std::optional<Count> before;
  while (true) {
    auto waiting = co_await os::attempt(count_marks(run, "saved"));
    auto verified = co_await os::attempt(count_marks(run, "verified"));
    if (waiting && verified) {
      if (before && *waiting >= kBacklog) {
        run.findings.cluster.add("backlog.seconds", run.now_s() - before->at_s);
        run.findings.cluster.add("backlog.verified", *verified - before->verified);
      }
      before = Count{run.now_s(), *verified};
      if (*waiting < kBacklog) before.reset();
    }
    co_await run.sleep(seconds(2 * kListEveryS));
  }
}

}  // namespace

os::Task<> watch_gateways(Run& run) {
  os::Scope scope(run.loop());
  scope.spawn(time_searches(run));
  scope.spawn(time_verification(run));
  for (const Machine gateway : run.layout.gateways()) scope.spawn(note_lists(run, gateway));
  co_await scope.join();
}

os::Task<> time_ledgers_start(Run& run) {
  const os::Time began = run.loop().now();
  const std::vector<std::string> command{"marks", "--limit=1"};
  run.findings.cluster.add("ledger_never_ready");
  while (true) {
    auto answer = co_await os::attempt(run.ask(command, 0s));
    if (answer && answer->value("/ledger/confirmed"_json_pointer, false)) break;
    co_await run.sleep(500ms);
  }
  run.findings.cluster.add("ledger_never_ready", -1);
  run.findings.cluster.sample("ledger_ready_s", in_ms(run.loop().now() - began) / 1000);
}

}  // namespace tickrec::load
