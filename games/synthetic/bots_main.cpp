// synthetic-bots: the players of one synthetic room.
#include <CLI/CLI.hpp>
#include <iostream>

#include "synthetic/bots.hpp"

int main(int argc, char** argv) {
  CLI::App app(
      "Plays in a synthetic room until standard input ends.\n"
      "Example: (echo press 1 0 10; sleep 5) | synthetic-bots --port 7000");
  app.option_defaults()->always_capture_default();
  tickrec::synthetic::BotsOptions options;
  app.add_option("--port", options.port, "The room's")->required();
  app.add_option("--players", options.players)->check(CLI::Range(0, 64));
  app.add_option("--seed", options.seed);
  app.add_option("--latency-ms", options.latency_ms)->check(CLI::NonNegativeNumber);
  app.add_option("--loss-percent", options.loss_percent)->check(CLI::Range(0.0, 100.0));
  app.add_option("--clock-skew-s", options.clock_skew_s)->check(CLI::NonNegativeNumber);
  app.add_option("--screenshot-clients", options.screenshot_clients);
  app.add_option("--screenshot-kb", options.screenshot_kb)->check(CLI::NonNegativeNumber);
  app.add_flag("--json")->description("Changes nothing: the output is always JSON");
  CLI11_PARSE(app, argc, argv);
  try {
    tickrec::synthetic::Bots(options).run();
  } catch (const std::exception& error) {
    std::cerr << "synthetic-bots: " << error.what() << '\n';
    return 2;
  }
}
