#include "load/control.hpp"

#include <algorithm>
#include <cmath>

#include "base/log.hpp"
#include "load/observe.hpp"

namespace tickrec::load {
namespace {

constexpr double kPromiseUs = 2000;
constexpr uint64_t kWarmUpSteps = 10;
constexpr uint64_t kRefillSteps = 30;
constexpr double kControlRoundS = 1.5;

bool refills(const RoomGroup& shape, uint64_t step) {
  const auto round_steps = static_cast<uint64_t>(std::ceil(shape.round_s * kStepsPerSecond));
  return shape.synthetic() && round_steps > 0 && step >= round_steps &&
         step % round_steps < kRefillSteps;
}

double median(std::vector<double> values) {
  if (values.empty()) return 0;
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

}  // namespace

void Control::tally_step(Run& run, const RoomPlan& plan, const Json& line) const {
  Tally& tally = run.findings.of(plan.group);
  const uint64_t step = line.at("step");
  const bool is_beside = run.options.with_control && !plan.recorded;
  const std::string whose = is_beside ? "control." : "";
  if (plan.recorded && line.at("hash").is_null()) tally.add("unhashed_steps");
  if (step == 0) return;
  tally.add(whose + "steps");
  if (!line.contains("cpu_us")) return;
  const Cost& median = steps[refills(plan.shape, step) ? 1 : 0];
  const Cost usual{line.value("unrecorded_cpu_us", median.cpu_us),
                   line.value("unrecorded_wall_us", median.wall_us)};
  const double added_cpu_us = line.at("cpu_us").get<double>() - usual.cpu_us;
  const double added_us = added_cpu_us + line.at("blocked_us").get<double>();
  if (!is_beside) tally.add(run.by_phase("recording_cpu_s"), added_cpu_us / 1e6);
  tally.sample(whose + "added_cpu_us", added_us);
  tally.sample(whose + "added_wall_us", line.at("wall_us").get<double>() - usual.wall_us);
  if (added_us > kPromiseUs) {
    tally.add(whose + "steps_over_2ms");
    log::warning("slow step", "room", plan.name, "step", step, "cpu_us", std::lround(added_cpu_us),
                 "blocked_us", std::lround(added_us - added_cpu_us));
  }
  if (line.at("late")) tally.add(whose + "late_steps");
  if (!is_beside && line.contains("work_us")) tally_stalls(tally, line);
}

void Control::tally_stalls(Tally& tally, const Json& line) const {
  const double took_us = line.at("work_us");
  tally.add("arithmetic.cpu_s", took_us / 1e6);
  tally.add("arithmetic.rest_of_steps_cpu_s", line.at("cpu_us").get<double>() / 1e6);
  tally.add("arithmetic.stalls_over_2ms", took_us - work_us > kPromiseUs ? 1 : 0);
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
  const uint64_t steps = kStepsPerSecond * (plan.shape.round_s > 0 ? 3 : 1);

  std::array<std::vector<double>, 2> cpu_us;
  std::array<std::vector<double>, 2> wall_us;
  std::vector<double> work_us;
  const LiveRoom::OnStep note = [&](const Json& line) {
    if (line.at("step") < kWarmUpSteps || !line.contains("cpu_us")) return;
    const size_t sort = refills(plan.shape, line.at("step")) ? 1 : 0;
    cpu_us[sort].push_back(line.at("cpu_us"));
    wall_us[sort].push_back(line.at("wall_us"));
    work_us.push_back(line.value("work_us", 0.0));
  };
  LiveRoom room(run, plan, note);
  co_await room.reach_step(kWarmUpSteps + steps);
  if (room.over())
    fail(Cause::kInternal, "a room cannot run: {}", fmt::join(run.findings.notes, "; "));

  Control control{.work_us = median(work_us),
                  .memory_bytes = static_cast<double>(memory_bytes_of(room.pids()))};
  for (size_t sort = 0; sort < control.steps.size(); ++sort) {
    control.steps[sort] = {median(cpu_us[sort]), median(wall_us[sort])};
  }
  co_return control;
}

}  // namespace tickrec::load
