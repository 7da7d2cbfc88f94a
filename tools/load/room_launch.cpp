#include "load/live_room.hpp"

namespace tickrec::load {
namespace {

constexpr size_t kSeedRecorders = 5;
constexpr uint64_t kNewBuildMaps = 1'000'000'000;  // The first of their numbers.

Launch server_launch(const Run& run, const RoomPlan& plan) {
  const RoomGroup& shape = plan.shape;
  std::string program = shape.synthetic() ? "synthetic-room" : "ashfall-server";
  if (run.workload.has(Kind::kLoseLog)) program += "-hooks";
  Launch server = run.launch(program, plan.machine, "room");
  server.variables["TICKREC_RECORDERS"] =
      run.addresses(run.layout.recorders_from(plan.machine, kSeedRecorders), Port::kRecorder);
  server.arguments.emplace_back("--json");
  if (!plan.recorded) server.arguments.emplace_back("--unrecorded");
  server.option("--seed", plan.seed)
      .option("--room", plan.name)
      .option("--port", 0)
      .option("--messages-per-s", shape.messages_per_s);

  // A new build may lay its world out anew, so it shares no map with the old one.
  if (plan.new_build) server.option("--game", run.planted_library(shape.game).string());
  uint64_t map = Draws(plan.seed, "map").below(shape.maps);
  if (plan.new_build) map += kNewBuildMaps;
  if (!shape.synthetic()) {
    server.arguments.emplace_back("--twin");
    // Groups share no map.
    for (size_t group = 0; group < plan.group; ++group) map += run.workload.rooms[group].maps;
    return server.option("--map", map);
  }
  return server.option("--map", map)
      .option("--maps", shape.maps)
      .option("--map-set", run.draws("maps", plan.group).below(1'000'000'000))
      .option("--world-mb", shape.world_mb)
      .option("--unique-percent", shape.unique_percent)
      .option("--step-cpu-ms", shape.step_cpu_ms)
      .option("--operations-per-ms", run.options.operations_per_ms)
      .option("--dirty-kb-per-step", shape.dirty_kb_per_step)
      .option("--dirty-pattern", shape.dirty_pattern)
      .option("--round-s", shape.round_s);
}

Launch bots_launch(const Run& run, const RoomPlan& plan) {
  Launch bots{.arguments = {run.options.build / "bin" / (plan.shape.game + "-bots"), "--json"}};
  if (!plan.shape.synthetic()) {
    bots.arguments.emplace_back("--commands");
    bots.option("--complain", "none").option("--stay-s", 0);
  }
  return bots.option("--players", plan.shape.players)
      .option("--seed", plan.seed)
      .option("--latency-ms", plan.clients.latency_ms)
      .option("--loss-percent", plan.clients.loss_percent)
      .option("--clock-skew-s", plan.clients.clock_skew_s)
      .option("--screenshot-clients", std::min(plan.clients.screenshot_clients, plan.shape.players))
      .option("--screenshot-kb", plan.clients.screenshot_kb);
}

}  // namespace

RoomLaunch launch_of(const Run& run, const RoomPlan& plan) {
  RoomLaunch launch{server_launch(run, plan), bots_launch(run, plan)};
  launch.server.log = launch.bots.log = run.options.logs / (plan.name + ".log");
  return launch;
}

}  // namespace tickrec::load
