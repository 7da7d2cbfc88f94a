#include "load/control.hpp"

#include <algorithm>
#include <cmath>

#include "base/log.hpp"
#include "load/observe.hpp"
#include "load/recovery.hpp"

namespace tickrec::load {
namespace {

using tick_gate::Added;
using tick_gate::Baseline;
using tick_gate::StepCost;

constexpr uint64_t kWarmUpSteps = 10;
constexpr uint64_t kRefillSteps = 30;
constexpr double kControlRoundS = 1.5;
constexpr double kControlLoadS = 0.01;

bool refills(const RoomGroup& shape, uint64_t step) {
  const auto round_steps =
      static_cast<uint64_t>(std::ceil(shape.round_s * static_cast<double>(shape.steps_per_s)));
  return shape.synthetic() && round_steps > 0 && step >= round_steps &&
         step % round_steps < kRefillSteps;
}

// Steps of one sort all do the same work, so any three of them are three plays of one.
Baseline baseline_of_like(std::span<const StepCost> steps) {
  std::vector<StepCost> leasts;
  for (auto rest = steps; rest.size() >= tick_gate::kPlays; rest = rest.subspan(tick_gate::kPlays))
    leasts.push_back(Baseline::of(rest.first(tick_gate::kPlays)).least);
  if (leasts.empty()) return {};
  return {.usual = Baseline::of(steps).usual, .least = Baseline::of(leasts).usual};
}

// The figures that are published for a room and its control alike. `whose` starts their names.
void tally_play(Tally& tally, const std::string& whose, const Added& added, bool late) {
  tally.sample(whose + "added_cpu_us", added.us);
  tally.sample(whose + "added_wall_us", added.wall_us);
  tally.sample(whose + "priced_us", added.priced_us);
  tally.sample(whose + "slept_us", added.slept_us);
  tally.add(whose + "steps_over_2ms", added.us > tick_gate::kPromiseUs ? 1 : 0);
  tally.add(whose + "slow_steps", added.slow ? 1 : 0);
  tally.add(whose + "late_steps", late ? 1 : 0);
}

// Tells a stalling machine from dear recording. The game's arithmetic is always the same and
// touches no memory, so only interrupts and the host can slow it.
void tally_causes(Tally& tally, const StepCost& cost, const Baseline& baseline,
                  const Added& added) {
  const auto sample = [&](const std::string& whose) {
    tally.sample(whose + "early_us", cost.early_us);
    tally.sample(whose + "late_us", cost.cpu_us - cost.early_us);
    tally.sample(whose + "arithmetic_excess_us", cost.work_us - baseline.usual.work_us);
    tally.sample(whose + "preemptions", cost.preemptions);
    tally.sample(whose + "system_calls", cost.system_calls);
  };
  sample("all_steps.");
  if (added.us > tick_gate::margin_us(false)) sample("dear_steps.");
}

void explain_if_costly(const RoomPlan& plan, uint64_t step, const StepCost& cost,
                       const Added& added) {
  if (added.us <= tick_gate::kPromiseUs && added.priced_us <= tick_gate::kMostWorkUs &&
      added.slept_us <= tick_gate::kMostSleepUs)
    return;
  log::warning("slow step", "room", plan.name, "step", step, "cpu_us", std::lround(added.cpu_us),
               "blocked_us", cost.blocked_us, "slept_us", cost.slept_us, "priced_us",
               std::lround(added.priced_us), "faults", cost.faults, "system_calls",
               cost.system_calls, "bytes", cost.bytes);
}

}  // namespace

void Control::tally_step(Run& run, const RoomPlan& plan, const StepPlays& plays) const {
  Tally& tally = run.findings.of(plan.group);
  const uint64_t step = plays.room.at("step");
  if (plan.recorded && plays.room.at("hash").is_null()) tally.add("unhashed_steps");
  if (step == 0) return;
  tally.add("steps");
  if (!plays.room.contains("cpu_us")) return;

  const Baseline baseline =
      plays.twins.empty() ? steps[refills(plan.shape, step) ? 1 : 0] : Baseline::of(plays.twins);
  const auto cost = StepCost::read_from(plays.room);
  const Added added(cost, baseline, run.prices);
  tally.add("game_cpu_s", baseline.usual.all_cpu_us() / 1e6);
  tally.add("timed_room_seconds", 1.0 / static_cast<double>(plan.shape.steps_per_s));
  tally.add(run.by_phase("recording_cpu_s"), added.cpu_us / 1e6);
  tally_play(tally, "", added, plays.room.at("late"));
  const bool has_settled = run.now_s() >= kStartS;
  if (has_settled) tally.add("later_steps");
  if (has_settled && plays.room.at("late")) tally.add("later_steps_late");
  if (plays.twins.empty()) tally_causes(tally, cost, baseline, added);
  explain_if_costly(plan, step, cost, added);
  if (plays.control.is_null()) return;

  const Added unrecorded(StepCost::read_from(plays.control), baseline, run.prices);
  tally.add("control.steps");
  tally_play(tally, "control.", unrecorded, plays.control.at("late"));
  if (has_settled && plays.control.at("late")) tally.add("control.later_steps_late");
  if (added.slow == unrecorded.slow) return;
  const double minute = std::floor(run.now_s() / 60);
  run.findings.cluster.add(fmt::format("excess_slow_steps.m{}-{}", plan.machine, minute),
                           added.slow ? 1 : -1);
}

os::Task<Control> measure_control(Run& run, size_t group) {
  const Machine machine = run.layout.local_machines().front();
  RoomPlan plan{.name = fmt::format("control-{}-m{}", group + 1, machine),
                .shape = run.workload.rooms[group],
                .clients = run.workload.clients,
                .group = group,
                .machine = machine,
                .seed = run.draws("control", group).next(),
                .recorded = false};
  plan.clients.screenshot_clients = 0;
  plan.shape.round_s = std::min(plan.shape.round_s, kControlRoundS);
  plan.shape.load_s = std::min(plan.shape.load_s, kControlLoadS);
  const uint64_t steps = plan.shape.steps_per_s * (plan.shape.round_s > 0 ? 3 : 1);

  std::array<std::vector<StepCost>, 2> by_sort;
  const LiveRoom::OnStep note = [&](const StepPlays& plays) {
    const uint64_t step = plays.room.at("step");
    if (step < kWarmUpSteps || !plays.room.contains("cpu_us")) return;
    by_sort[refills(plan.shape, step) ? 1 : 0].push_back(StepCost::read_from(plays.room));
  };
  LiveRoom room(run, plan, note);
  co_await room.reach_step(kWarmUpSteps + steps);
  if (room.over())
    fail(Cause::kInternal, "a room cannot run: {}", fmt::join(run.findings.notes, "; "));

  co_return Control{.steps = {baseline_of_like(by_sort[0]), baseline_of_like(by_sort[1])},
                    .memory_bytes = static_cast<double>(memory_bytes_of(room.pids()))};
}

}  // namespace tickrec::load
