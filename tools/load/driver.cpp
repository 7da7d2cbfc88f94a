#include "load/driver.hpp"
#include "load/departures.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "load/gateway_watch.hpp"
#include "load/prefill.hpp"
#include "load/session_audit.hpp"

namespace tickrec::load {
namespace {

// After the load: the last presses' ten seconds, and the rooms' ends.
constexpr double kWindDownS = 20;
constexpr double kQuietBeforeZeroS = 3;
constexpr double kLateS = 1;
// Each driver's audit asks the gateways a few dozen things, so those of a large fleet take turns.
constexpr double kAuditsAtOnce = 100;
constexpr double kAuditsEachSecond = 25;
constexpr auto kMirrorEvery = 1s;
constexpr auto kLastWord = 3s;  // For the observer's replies to leave.

}  // namespace

Driver::Driver(Run& run, std::string token)
    : run_(run),
      peers_(run, std::move(token)),
      servers_(run),
      evictions_(run, peers_, servers_),
      judge_(run, peers_),
      meter_(run, servers_),
      rooms_(run),
      presses_(run, rooms_, judge_, meter_),
      faults_(run, servers_, rooms_, presses_),
      events_(run, peers_, rooms_, judge_, meter_, presses_, faults_),
      all_audited_(run.loop()),
      scope_(run.loop()) {
  peers_.on("audited", [this](Json machine) { return take_audited(std::move(machine)); });
  peers_.on("part", [this](Json entry) { return take_part(std::move(entry)); });
}

os::Task<std::vector<Part>> Driver::run() {
  co_await set_up();
  co_await load();
  if (run_.options.recorded) co_await audit();
  if (run_.layout.separate()) {
    check_owner_came();
    scope_.cancel();
    co_await mirror(true);
    co_await wait_for_other_audits();
  }
  std::vector<Part> parts = kept_parts_;
  parts.push_back(own_part(true));
  co_return parts;
}

bool Driver::rejoins() const {
  const Layout& layout = run_.layout;
  return layout.separate() && run_.now_s() > 0 && !layout.is_safe(layout.local_machines().front());
}

os::Task<> Driver::set_up() {
  const bool separate = run_.layout.separate();
  if (separate) {
    const double wait_s =
        run_.options.start_unix_s - static_cast<double>(run_.loop().unix_ms()) / 1000;
    run_.set_time_zero(run_.loop().now() + seconds(wait_s));
  }
  if (rejoins()) run_.joined_s = run_.now_s();
  events_.catch_up();
  log::info("starting servers and control rooms");
  co_await servers_.start();
  if (run_.options.recorded && run_.layout.is_observer()) scope_.spawn(time_ledgers_start(run_));
  co_await rooms_.measure_controls();
  co_await peers_.meet();
  if (run_.options.recorded && run_.joined_s == 0) {
    const os::Time deadline = separate ? run_.at(-kQuietBeforeZeroS) : os::kNever;
    co_await servers_.wait_until_ready();
    log::info("prefilling");
    co_await prefill_history(run_, servers_, deadline);
    co_await prefill_marks(run_, judge_, deadline);
  }
  if (run_.joined_s == 0) co_await rooms_.age();
  if (!separate) {
    co_await meter_.zero();
    co_return run_.set_time_zero(run_.loop().now());
  }
  scope_.spawn(keep_mirroring());
  if (run_.joined_s > 0) co_return;
  log::info("ready", "spare_s", std::floor(-run_.now_s()));
  run_.findings.cluster.sample("set_up_spare_s", -run_.now_s());
  co_await run_.sleep_until(-kQuietBeforeZeroS);
  co_await meter_.zero();
  co_await run_.sleep_until(0);
  if (run_.now_s() > kLateS) {
    run_.findings.fault(run_.findings.cluster, "out_of_time",
                        fmt::format("set-up ended {:.0f} s after --start", run_.now_s()));
  }
}

os::Task<> Driver::load() {
  log::info("load", "duration_s", run_.workload.duration_s);
  if (run_.now_s() < run_.workload.duration_s) rooms_.start_missing();
  presses_.plan(ordinary_presses(run_.workload));
  presses_.plan_restores();
  events_.start();
  co_await meter_.run();
  // A burst that began in time runs to its end, and so needs its rooms.
  co_await events_.finish();
  co_await presses_.finish_pressing();
  log::info("stopping rooms");
  co_await rooms_.stop();
  count_departures(run_, rooms_, faults_.struck_recorders());
  co_await faults_.end_all();
  co_await presses_.finish();
}

os::Task<> Driver::audit() {
  if (run_.layout.separate()) {
    const double turn = run_.draws("audit turn", run_.layout.local_machines().front()).fraction();
    co_await run_.sleep_until(audit_starts_s(turn));
  }
  log::info("audit");
  // On separate machines the other servers stop then. Half of the time is kept for asking holders.
  const os::Time began = run_.loop().now();
  const os::Time deadline = run_.layout.separate() ? run_.at(closes_s()) : os::kNever;
  os::Group<int> auditing(run_.loop());
  auditing.add(0, audit_all(began + (deadline - began) / 2));
  auto finished = co_await auditing.next(deadline);
  if (finished && !finished->outcome) throw Error(finished->outcome.error());
  if (!finished) {
    run_.findings.fault(run_.findings.cluster, "out_of_time",
                        "the audit outlasted the other machines' servers: raise --audit-s");
  }
  judge_.count_unchecked();
}

os::Task<> Driver::audit_all(os::Time lists_until) {
  co_await judge_.settle();
  run_.is_auditing = true;
  co_await judge_.audit(events_.times_s(), lists_until);
  co_await audit_sessions(run_, rooms_, judge_.reruns(), evictions_);
  co_await events_.finish_repairs();
}

double Driver::audit_starts_s(double turn) const {
  const double waiting = std::max(0.0, static_cast<double>(run_.layout.machines()) - kAuditsAtOnce);
  return run_.workload.duration_s + kWindDownS + turn * waiting / kAuditsEachSecond;
}

double Driver::closes_s() const {
  return run_.options.recorded ? audit_starts_s(1) + run_.options.audit_s : audit_starts_s(0);
}

// This machine's servers must stay for as long as any audit may ask them something.
os::Task<> Driver::wait_for_other_audits() {
  const Json own = run_.layout.local_machines().front();
  while (run_.now_s() < closes_s()) {
    const os::Duration left = run_.at(closes_s()) - run_.loop().now();
    auto all = co_await os::attempt(peers_.call(run_.layout.observer(), "audited", own, left));
    if (all && *all == true) break;
    co_await run_.sleep(1s);
  }
  if (run_.layout.is_observer()) co_await run_.sleep(kLastWord);
}

os::Task<Json> Driver::take_audited(Json machine) {
  audited_.insert(machine.get<Machine>());
  const auto all_done = [&] {
    return std::ranges::all_of(run_.layout.machines_up(run_.workload.duration_s),
                               [&](Machine m) { return audited_.contains(m); });
  };
  if (all_done()) {
    all_audited_.notify();
  } else {
    co_await all_audited_.wait_until(run_.at(closes_s()));
  }
  co_return all_done();
}

void Driver::check_owner_came() {
  const Machine own = run_.layout.local_machines().front();
  for (size_t index = 0; index < run_.workload.events.size(); ++index) {
    const Event& event = run_.workload.events[index];
    // The owner's clock may be a little ahead of the plan.
    if (event.kind != Kind::kPowerLoss || (run_.joined_s > 0 && event.at_s < run_.joined_s + 5))
      continue;
    if (std::ranges::count(run_.layout.doomed(index), own) == 0) continue;
    run_.findings.fault(run_.findings.cluster, "faults_missed",
                        fmt::format("m{} did not lose power at {} s", own, event.at_s));
  }
}

Part Driver::own_part(bool complete) const {
  const Machine own = run_.layout.local_machines().front();
  return {own, run_.joined_s, run_.now_s(), complete, run_.findings};
}

os::Task<> Driver::mirror(bool complete) {
  const Machine own = run_.layout.local_machines().front();
  if (run_.layout.is_safe(own)) co_return;
  const Json part = own_part(complete);
  co_await peers_.tell(run_.layout.neighbours(own).front(), "part", part);
}

os::Task<> Driver::keep_mirroring() {
  while (true) {
    co_await mirror(false);
    co_await run_.sleep(kMirrorEvery);
  }
}

os::Task<Json> Driver::take_part(Json entry) {
  keep_newest(kept_parts_, entry);
  co_return true;
}

}  // namespace tickrec::load
