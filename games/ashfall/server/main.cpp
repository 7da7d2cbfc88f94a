#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <filesystem>

#include "server/server.hpp"
#include "wire/view.hpp"

namespace ashfall {
namespace {

// The build tree keeps programs in bin/ and the game in games/ashfall/.
std::string default_game() {
  const auto programs = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  return programs.parent_path() / "games/ashfall/ashfall.so";
}

struct Flags {
  ServerOptions server{.room = {.game = default_game(),
                                .seed = std::random_device()(),
                                .room_name = "ashfall",
                                .steps_per_second = kStepsPerSecond}};
  std::string host = "127.0.0.1";
  uint16_t port = 7777;
  uint64_t map = 1;
  uint64_t first_storm_s = 40;
  uint64_t seconds = 0;
  bool unrecorded = false;

  void declare(CLI::App& app) {
    app.option_defaults()->always_capture_default();
    app.add_option("--room", server.room.room_name, "The room's name");
    app.add_option("--host", host, "The IPv4 address to listen on");
    app.add_option("--port", port, "The UDP port; 0 picks a free one");
    app.add_option("--game", server.room.game, "The game library");
    app.add_option("--seed", server.room.seed, "Seeds the game's dice")->default_str("random");
    app.add_option("--map", map, "Any number makes a map");
    app.add_option("--first-storm-s", first_storm_s, "When the first ash storm comes");
    app.add_option("--seconds", seconds, "End after this much game time; 0 for never");
    app.add_option("--messages-per-s", server.backend_messages_per_s, "Messages from a backend");
    app.add_option("--config", server.room.settings, "tickrec's settings file");
    app.add_option("--folder", server.room.folder, "Record to this folder instead of a cluster");
    app.add_option("--as-client", server.first_identity,
                   "In a re-run, the first visitor becomes this recorded client");
    app.add_flag("--fast", server.room.unpaced, "Step as soon as every player has sent an input");
    app.add_flag("--await-hashes", server.await_hashes,
                 "On a busy machine, step late rather than leave a step unhashed");
    app.add_flag("--unrecorded", unrecorded, "Run with recording off");
    app.add_option("--twins", server.twins.plain, "Also play each step unrecorded so many times");
    app.add_flag("--control", server.twins.control, "And once more, padded to the same CPU time");
    app.add_flag("--json", server.console.json, "Print every event, steps too, as a JSON line");
  }

  ServerOptions options() {
    server.listen = Endpoint::parse(host, port);
    server.steps = seconds * kStepsPerSecond;
    server.room.config = fmt::format("map={} first_storm_s={}", map, first_storm_s);
    server.room.map_name = fmt::format("ashfall-{}", map);
    if (unrecorded) server.room.recording = TICKREC_OFF;
    return server;
  }
};

// In the test variant of the server, SIGUSR1 loses the next step's log record.
void obey_test_hooks([[maybe_unused]] Server& server) {
#ifdef TICKREC_ROOM_TEST_HOOKS
  static volatile std::sig_atomic_t lose_log = 0;
  on_signal(SIGUSR1, [](int) { lose_log = 1; });
  if (lose_log == 0) return;
  lose_log = 0;
  tickrec_room_lose_log(server.room().get());
  Console{.json = true}.report({{"event", "lost_log"}, {"step", server.room().step_number() + 1}});
#endif
}

}  // namespace
}  // namespace ashfall

int main(int argc, char** argv) try {
  using namespace ashfall;
  CLI::App app("Ashfall Rally's dedicated server, recorded by tickrec.");
  app.footer("Example:\n  ashfall-server --room eu-3 --map 7 --port 7777");
  Flags flags;
  flags.declare(app);
  CLI11_PARSE(app, argc, argv);

  if (stop_requested()) return 0;
  Server server(flags.options());
  do {
    obey_test_hooks(server);
  } while (!stop_requested() && server.tick());
  server.close();
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "ashfall-server: {}\n", error.what());
  return 2;
}
