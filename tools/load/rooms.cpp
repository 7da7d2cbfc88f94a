#include "load/rooms.hpp"

#include <cmath>

#include "load/observe.hpp"

namespace tickrec::load {
namespace {

constexpr double kNaiveCheckpointS = 10;
constexpr auto kUplinkPatience = 5s;
// So that a room that cannot start is not tried again without a pause.
constexpr double kAfterDeathS = 1;
constexpr double kPromptS = 1;

// The synthetic game's steps are alike, so it needs no twin to show what one costs unrecorded.
games::Twins::Options twins_for(const RoomGroup& shape, bool with_control) {
  const uint32_t plays = with_control ? tick_gate::kPlays : 1;
  return {.plain = shape.synthetic() ? 0 : plays, .control = with_control};
}

}  // namespace

Rooms::Rooms(Run& run) : run_(run), keepers_(run.loop()), meters_(run.loop()) {}

os::Task<> Rooms::measure_controls() {
  controls_.resize(run_.workload.rooms.size());
  os::Group<size_t, Control> measuring(run_.loop());
  for (size_t group = 0; group < controls_.size(); ++group) {
    if (run_.workload.rooms[group].count > 0) measuring.add(group, measure_control(run_, group));
  }
  while (auto measured = co_await measuring.next()) controls_[measured->key] = *measured->outcome;
}

os::Task<> Rooms::age() {
  for (uint64_t rank = 0, count = run_.workload.room_count(); rank < count; ++rank) {
    const RoomGroup& shape = run_.workload.rooms[run_.workload.group_of(rank)];
    if (shape.most_age_s == 0 || !run_.layout.is_local(run_.layout.machine_of(Role::kRoom, rank)))
      continue;
    const double part = run_.draws("session's age", rank).fraction();
    start_room(rank, shape.steps_in(std::lerp(shape.least_age_s, shape.most_age_s, part)));
  }
  for (const auto& room : all_) co_await room->reach_step(room->plan().age_steps);
}

void Rooms::start_missing() {
  const bool at_time_zero = !std::exchange(has_started_, true) && run_.now_s() < kPromptS;
  for (uint64_t rank = 0, count = run_.workload.room_count(); rank < count; ++rank) {
    if (!run_.layout.is_local(run_.layout.machine_of(Role::kRoom, rank))) continue;
    if (!std::exchange(ranks_[rank].kept, true)) keepers_.spawn(keep_alive(rank, at_time_zero));
  }
}

os::Task<> Rooms::keep_alive(uint64_t rank, bool at_time_zero) {
  Rank& slot = ranks_[rank];
  const double lifetime_s = run_.workload.rooms[run_.workload.group_of(rank)].lifetime_s;
  bool is_aged = slot.room && slot.room->fate() == LiveRoom::Fate::kRunning;
  while (run_.layout.is_local(run_.layout.machine_of(Role::kRoom, rank))) {
    const double part = std::exchange(at_time_zero, false) ? run_.draws("age", rank).fraction() : 1;
    const os::Time ends = lifetime_s > 0 ? run_.at(run_.now_s() + part * lifetime_s) : os::kNever;
    const std::shared_ptr<LiveRoom> room =
        std::exchange(is_aged, false) ? slot.room : start_room(rank);
    while (room->fate() == LiveRoom::Fate::kRunning && run_.loop().now() < ends) {
      co_await room->changed().wait_until(ends);
    }
    if (room->fate() == LiveRoom::Fate::kEnded && room->session().hashes.empty())
      hold_back(rank, run_.now_s() + kAfterDeathS);
    end(*room);
    while (run_.now_s() < slot.held_until_s) co_await run_.sleep_until(slot.held_until_s);
  }
  slot.kept = false;
}

std::shared_ptr<LiveRoom> Rooms::start_room(uint64_t rank, uint64_t age_steps) {
  Rank& slot = ranks_[rank];
  const size_t group = run_.workload.group_of(rank);
  const Machine machine = run_.layout.machine_of(Role::kRoom, rank);
  const RoomPlan plan{.name = room_name(rank),
                      .shape = run_.workload.rooms[group],
                      .clients = run_.workload.clients,
                      .group = group,
                      .machine = machine,
                      .seed = run_.draws("room", rank, machine, slot.lives++).next(),
                      .recorded = run_.options.recorded,
                      .new_build = slot.new_build,
                      .age_steps = age_steps,
                      .twins = twins_for(run_.workload.rooms[group], run_.options.with_control)};
  slot.room = std::make_shared<LiveRoom>(run_, plan, [this, plan](const StepPlays& plays) {
    controls_[plan.group].tally_step(run_, plan, plays);
  });
  run_.findings.of(group).add("rooms");
  meters_.spawn(meter(slot.room));
  return all_.emplace_back(slot.room);
}

os::Task<> Rooms::meter(std::shared_ptr<LiveRoom> room) {
  Tally& tally = run_.findings.of(room->plan().group);
  double counted_cpu_s = 0;
  size_t counted_steps = 0;
  while (!room->over() || room->has_uplink()) {
    co_await run_.sleep(1s);
    const size_t all_steps = room->session().hashes.size();
    const auto steps = static_cast<double>(all_steps - std::exchange(counted_steps, all_steps));
    const double all_cpu_s = room->background_cpu_s();
    const double cpu_s = all_cpu_s - std::exchange(counted_cpu_s, all_cpu_s);
    if (run_.now_s() < 1 && room->plan().age_steps > 0) continue;
    const double room_s = steps / static_cast<double>(room->plan().shape.steps_per_s);
    tally.add(run_.by_phase("room_seconds"), room_s);
    tally.add(run_.by_phase("naive_bytes"),
              room->plan().shape.world_mb * kMb * room_s / kNaiveCheckpointS);
    tally.add(run_.by_phase("recording_cpu_s"), cpu_s);
  }
}

void Rooms::end(LiveRoom& room) {
  if (room.fate() != LiveRoom::Fate::kRunning) return;
  // Reading a process's memory can stall it, so that is done once, as its steps cease to count.
  const double added =
      static_cast<double>(memory_bytes_of(room.pids())) - controls_[room.plan().group].memory_bytes;
  room.end();
  if (room.session().hashes.size() > kStepsPerSecond)
    run_.findings.of(room.plan().group).sample("room_memory_mb", added / kMb);
}

os::Task<> Rooms::stop() {
  keepers_.cancel();
  for (const auto& room : all_) end(*room);
  for (const auto& room : all_) co_await room->wait_until_over();
  const os::Time deadline = run_.loop().now() + kUplinkPatience;
  for (const auto& room : all_) {
    while (room->has_uplink() && run_.loop().now() < deadline) co_await run_.sleep(50ms);
    room->destroy();
  }
  for (const Machine machine : run_.layout.local_machines()) run_.wipe_rooms_files(machine);
}

std::shared_ptr<LiveRoom> Rooms::at(uint64_t rank) const {
  const auto found = ranks_.find(rank);
  return found == ranks_.end() ? nullptr : found->second.room;
}

void Rooms::hold_back(uint64_t rank, double until_s) {
  double& held_until_s = ranks_[rank].held_until_s;
  held_until_s = std::max(held_until_s, until_s);
}

}  // namespace tickrec::load
