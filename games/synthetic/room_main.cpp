// synthetic-room: one room of the synthetic game, for tests and for the load driver.
#include <CLI/CLI.hpp>
#include <cmath>
#include <filesystem>
#include <iostream>

#include "synthetic/map_file.hpp"
#include "synthetic/server.hpp"

namespace tickrec::synthetic {
namespace {

// The game in the units of a workload file.
struct Shape {
  double world_mb = 1;
  double unique_percent = 10;
  double step_cpu_ms = 0;
  uint64_t operations_per_ms = 0;
  double dirty_kb_per_step = 8;
  double round_s = 0;
  double load_s = 0;
  std::filesystem::path map_folder;
};

uint64_t round_up(double amount) { return static_cast<uint64_t>(std::ceil(amount * (1 - 1e-12))); }

void declare_game(CLI::App& app, Shape& shape, Config& game) {
  const std::map<std::string, Pattern> patterns{{"clustered", Pattern::kClustered},
                                                {"scattered", Pattern::kScattered},
                                                {"sweep", Pattern::kSweep},
                                                {"drifting", Pattern::kDrifting}};
  app.option_defaults()->group("The game, as in docs/internals/workloads.md");
  app.add_option("--world-mb", shape.world_mb)->check(CLI::PositiveNumber);
  app.add_option("--unique-percent", shape.unique_percent)->check(CLI::Range(0.0, 100.0));
  app.add_option("--step-cpu-ms", shape.step_cpu_ms)->check(CLI::NonNegativeNumber);
  app.add_option("--operations-per-ms", shape.operations_per_ms, "0: measure it");
  app.add_option("--dirty-kb-per-step", shape.dirty_kb_per_step)->check(CLI::NonNegativeNumber);
  app.add_option("--dirty-pattern", game.pattern)->transform(CLI::CheckedTransformer(patterns));
  app.add_option("--round-s", shape.round_s)->check(CLI::NonNegativeNumber);
  app.add_option("--load-s", shape.load_s)
      ->check(CLI::NonNegativeNumber)
      ->needs(app.add_option("--map-folder", shape.map_folder, "Where maps' files are kept"));
  app.add_option("--map", game.first_map, "The map of the first round");
  app.add_option("--maps", game.maps, "How many later rounds draw from")
      ->check(CLI::PositiveNumber);
  app.add_option("--map-set", game.map_set, "Sets share no map");
}

void declare_room(CLI::App& app, ServerOptions& options) {
  app.option_defaults()->group("The room");
  app.add_option("--game", options.room.game, "The game's library, or brawl.so");
  app.add_option("--seed", options.room.seed);
  app.add_option("--room", options.room.room_name, "Its name");
  app.add_option("--config", options.room.settings, "A tickrec.toml");
  app.add_option("--folder", options.room.folder, "Record to this folder, not to a cluster");
  app.add_option("--checkpoint-steps", options.room.checkpoint_steps);
  app.add_option("--steps-per-s", options.room.steps_per_second)->check(CLI::Range(1, 1000));
  app.add_option("--age-steps", options.age_steps, "Play these first, as fast as possible");
  app.add_option("--age-players", options.age_players, "With so many made-up inputs in each");
  app.add_option("--port", options.port, "For synthetic-bots");
  app.add_option("--messages-per-s", options.messages_per_s)->check(CLI::NonNegativeNumber);
  app.add_flag_callback("--unrecorded", [&] { options.room.recording = TICKREC_OFF; });
  app.add_option("--twins", options.twins.plain, "Also play each step unrecorded so many times");
  app.add_flag("--control", options.twins.control, "And once more, padded to the same CPU time");
  app.add_flag("--unpaced", options.room.unpaced, "Step as fast as possible");
  app.add_flag("--json")->description("Changes nothing: the output is always JSON");
}

void declare_script(CLI::App& app, ServerOptions& options) {
  app.option_defaults()->group("A script, for tests");
  app.add_option("--steps", options.steps, "End after this step");
  app.add_option("--players", options.players, "Make up this many inputs a step");
  app.add_option("--mark", options.marks, "Press F8 after these steps")->delimiter(',');
  app.add_option("--lead-steps", options.lead_steps, "The window of those marks; 0: the default");
  app.add_option("--note", options.note, "The note of every mark");
  app.add_option("--lose-log-at", options.lose_log_steps)->delimiter(',');
  app.add_option("--lose-hash-at", options.lose_hash_steps)->delimiter(',');
  app.add_flag("--await-hashes", options.await_hashes, "Start no step until the last is hashed");
  app.add_option("--patience-s", options.patience_s, "How long its end waits for answers");
  app.add_option("--crash-at", options.game.crash_step, "The game crashes in this step");
  app.add_option("--hang-at", options.game.hang_step, "The game never finishes this step");
}

void apply(Shape shape, ServerOptions& options) {
  Config& game = options.game;
  if (shape.step_cpu_ms + shape.load_s > 0 && shape.operations_per_ms == 0)
    shape.operations_per_ms = games::operations_per_ms();
  game.records = round_up(shape.world_mb * 1e6 / kRecordBytes);
  game.unique_records = round_up(static_cast<double>(game.records) * shape.unique_percent / 100);
  game.work_operations = round_up(shape.step_cpu_ms * static_cast<double>(shape.operations_per_ms));
  game.dirty_records = round_up(shape.dirty_kb_per_step * 1e3 / kRecordBytes);
  game.round_steps = round_up(shape.round_s * options.room.steps_per_second);
  if (shape.load_s == 0) return;
  const MapLoading loading{
      round_up(shape.load_s * 1000 * static_cast<double>(shape.operations_per_ms))};
  options.after_config = prepare_map_file(game, loading, shape.map_folder);
}

int run(int argc, char** argv) {
  CLI::App app(
      "Runs one room of the synthetic game, and prints its steps and answers as JSON lines.\n"
      "Example: synthetic-room --steps 300 --unpaced --players 4 --mark 200");
  app.option_defaults()->always_capture_default();
  Shape shape;
  ServerOptions options;
  options.room.steps_per_second = kStepsPerSecond;
  options.room.room_name = "synthetic";
  declare_game(app, shape, options.game);
  declare_room(app, options);
  declare_script(app, options);
  CLI11_PARSE(app, argc, argv);

  apply(shape, options);
  if (options.room.game.empty()) {
    const auto build = std::filesystem::canonical("/proc/self/exe").parent_path().parent_path();
    options.room.game =
        build / "games/synthetic" / (shape.load_s > 0 ? "synthetic_loading.so" : "synthetic.so");
  }
  options.room.map_name = "synthetic-" + std::to_string(options.game.map_set) + "-" +
                          std::to_string(options.game.first_map);
  games::json_output();  // Before the game can print.
  Server(options).run();
  return 0;
}

}  // namespace
}  // namespace tickrec::synthetic

int main(int argc, char** argv) {
  try {
    return tickrec::synthetic::run(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "synthetic-room: " << error.what() << '\n';
    return 2;
  }
}
