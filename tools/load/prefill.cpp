#include "load/prefill.hpp"

#include <algorithm>
#include <thread>

#include "load/presses.hpp"
#include "load/side_by_side.hpp"
#include "protocol/remaking/youth.hpp"

namespace tickrec::load {
namespace {

constexpr int kFailuresInARow = 10;
constexpr uint64_t kMarksOfOneRoom = 200;
constexpr size_t kPressesAtOnce = 4;

size_t rooms_at_once() { return std::max(1U, std::thread::hardware_concurrency() / 2); }

// Each filler is a room whose whole world is its own. It plays a few long steps, since a short
// session is stored as its recipe alone. It is given three recorders and no gateway, since
// placement by a gateway would leave the last recorders to luck.
os::Task<> fill(Run& run, Server& recorder, os::Time deadline) {
  const Workload::Cluster& cluster = run.workload.cluster;
  const auto wanted =
      static_cast<uint64_t>(cluster.budget_mb * kMb * cluster.prefill_percent / 100);
  RoomPlan plan{.name = fmt::format("history-m{}", recorder.machine()),
                .shape = {.world_mb = std::clamp(cluster.budget_mb / 20, 0.1, 100.0),
                          .unique_percent = 100,
                          .step_cpu_ms = 0},
                .machine = recorder.machine()};
  plan.shape.steps_per_s = 1;
  for (int failures = 0, rooms = 0; recorder.bytes_written() < wanted; ++rooms) {
    if (failures == kFailuresInARow || run.loop().now() > deadline) {
      co_return run.findings.fault(run.findings.cluster, "prefill_incomplete",
                                   fmt::format("the recorder of m{} took {} of {} bytes",
                                               plan.machine, recorder.bytes_written(), wanted));
    }
    plan.seed = run.draws("history", plan.machine, rooms).next();
    Launch filler = launch_of(run, plan).server;
    filler.option("--steps", protocol::kYouth / 1s + 1).arguments.emplace_back("--unpaced");
    filler.variables["TICKREC_GATEWAYS"] = run.addresses({}, Port::kGateway);
    filler.variables["TICKREC_RECORDERS"] =
        run.addresses(run.layout.recorders_from(plan.machine, kCopies), Port::kRecorder);
    const uint64_t before = recorder.bytes_written();
    co_await run_to_end(run.real, filler, 60s);
    recorder.observe();
    failures = recorder.bytes_written() > before ? 0 : failures + 1;
  }
}

os::Task<> save_mark(Run& run, Judge& judge, LiveRoom& room, uint64_t number, os::Time deadline) {
  std::string why = "there was no time";
  // Each attempt is a new press, with a number of its own.
  for (int attempt = 0; attempt < kFailuresInARow && run.loop().now() < deadline; ++attempt) {
    const PressRecord record =
        co_await room.press(prefill_press_number(number * kFailuresInARow + attempt),
                            run.workload.marks.lead_s, run.loop().now() + kPressPatience);
    if (record.answer && record.answer->contains("mark")) {
      Mark mark = read_acknowledgement(run, room, *record.answer);
      mark.prefill = true;
      run.findings.cluster.add("prefilled_marks");
      co_await judge.hand_over(mark);
      co_return;
    }
    why = record.answer ? record.answer->dump() : "no answer";
    co_await run.sleep(200ms);
  }
  run.findings.fault(run.findings.cluster, "prefill_incomplete", "a mark was not saved: " + why);
}

os::Task<> save_marks_in_a_room(Run& run, Judge& judge, Machine machine, uint64_t first,
                                uint64_t end, os::Time deadline) {
  const RoomPlan plan{.name = fmt::format("prefill-m{}", machine),
                      .shape = {.players = 1, .world_mb = 1, .step_cpu_ms = 0},
                      .machine = machine,
                      .seed = run.draws("prefill", machine, first).next()};
  LiveRoom room(run, plan, [](const StepPlays&) {});
  co_await room.reach_step(kStepsPerSecond / 2);
  std::vector<os::Task<>> presses;
  for (uint64_t count = first; count < end; ++count) {
    presses.push_back(save_mark(run, judge, room, count, deadline));
  }
  co_await side_by_side(run.loop(), std::move(presses), kPressesAtOnce);
  room.end();
  co_await room.wait_until_over();
}

}  // namespace

os::Task<> prefill_history(Run& run, Servers& servers, os::Time deadline) {
  std::vector<os::Task<>> fillers;
  for (Server* recorder : servers.all(Role::kRecorder))
    fillers.push_back(fill(run, *recorder, deadline));
  co_await side_by_side(run.loop(), std::move(fillers), rooms_at_once());
}

os::Task<> prefill_marks(Run& run, Judge& judge, os::Time deadline) {
  const uint64_t marks = run.workload.marks.prefill;
  const uint64_t machines = run.layout.room_machines().size();
  std::vector<os::Task<>> rooms;
  for (const Machine machine : run.layout.room_machines()) {
    if (!run.layout.is_local(machine)) continue;
    const uint64_t end = marks * (machine + 1) / machines;
    for (uint64_t first = marks * machine / machines; first < end; first += kMarksOfOneRoom) {
      rooms.push_back(save_marks_in_a_room(run, judge, machine, first,
                                           std::min(end, first + kMarksOfOneRoom), deadline));
    }
  }
  co_await side_by_side(run.loop(), std::move(rooms), rooms_at_once());
}

}  // namespace tickrec::load
