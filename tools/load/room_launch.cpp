#include "load/live_room.hpp"

namespace tickrec::load {
namespace {

constexpr size_t kSeedRecorders = 5;
constexpr uint64_t kNewBuildMaps = 1'000'000'000;  // The first of their numbers.

// Brawl has no server or bots of its own: the synthetic game's serve it.
bool is_ashfall(const RoomGroup& shape) { return shape.game == "ashfall"; }

Launch server_launch(const Run& run, const RoomPlan& plan) {
  const RoomGroup& shape = plan.shape;
  std::string program = is_ashfall(shape) ? "ashfall-server" : "synthetic-room";
  if (run.workload.has(Kind::kLoseLog)) program += "-hooks";
  Launch server = run.launch(program, plan.machine, "room");
  server.variables["TICKREC_RECORDERS"] =
      run.addresses(run.layout.recorders_from(plan.machine, kSeedRecorders), Port::kRecorder);
  // The machines that it stands for have one core. All that recording costs a job is then timed
  // too.
  if (std::getenv("TICKREC_JOB_THREADS") == nullptr) server.variables["TICKREC_JOB_THREADS"] = "1";
  server.arguments.emplace_back("--json");
  if (!plan.recorded) server.arguments.emplace_back("--unrecorded");
  if (plan.twins.plain > 0) server.option("--twins", plan.twins.plain);
  if (plan.twins.control) server.arguments.emplace_back("--control");
  server.option("--seed", plan.seed)
      .option("--room", plan.name)
      .option("--port", 0)
      .option("--messages-per-s", shape.messages_per_s);

  // A new build may lay its world out anew, so it shares no map with the old one.
  const auto library = plan.new_build ? run.planted_library(shape) : run.library(shape);
  server.option("--game", library.string());
  uint64_t map = Draws(plan.seed, "map").below(shape.maps);
  if (plan.new_build) map += kNewBuildMaps;
  if (is_ashfall(shape)) {
    // Groups share no map.
    for (size_t group = 0; group < plan.group; ++group) map += run.workload.rooms[group].maps;
    return server.option("--map", map);
  }
  // These are left out at their defaults, so that an earlier release's rooms can be measured too.
  if (shape.steps_per_s != kStepsPerSecond) server.option("--steps-per-s", shape.steps_per_s);
  if (plan.age_steps > 0)
    server.option("--age-steps", plan.age_steps).option("--age-players", shape.players);
  if (shape.load_s > 0) {
    server.option("--load-s", shape.load_s)
        .option("--map-folder", (run.folder_of(plan.machine) / "maps").string());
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
  const char* program = is_ashfall(plan.shape) ? "ashfall-bots" : "synthetic-bots";
  Launch bots{.arguments = {run.options.build / "bin" / program, "--json"}};
  if (is_ashfall(plan.shape)) {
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
  launch.bots.network = launch.server.network;
  return launch;
}

}  // namespace tickrec::load
