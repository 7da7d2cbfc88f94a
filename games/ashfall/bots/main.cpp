#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "bots/crew.hpp"

int main(int argc, char** argv) try {
  using namespace ashfall;
  CrewOptions crew;
  BotOptions& bot = crew.bot;
  std::string host = "127.0.0.1";
  uint16_t port = 7777;

  CLI::App app("Scripted players for Ashfall Rally. They join, fight, chat, leave and press F8.");
  app.footer(

      "Example:\n  ashfall-bots --port 7777 --players 32");
  app.option_defaults()->always_capture_default();
  app.add_option("--host", host, "The server's IPv4 address");
  app.add_option("--port", port, "The server's UDP port");
  app.add_option("--players", crew.players, "How many play at once")->check(CLI::Range(0, kSeats));
  app.add_option("--seed", crew.seed, "Seeds the bots' choices");
  app.add_option("--stay-s", bot.stay_s, "How long a bot stays, on average; 0 for ever");
  app.add_option("--complain", crew.complain, "Which oddities are worth an F8")
      ->check(CLI::IsMember({"all", "none", kNoDamage.tag.data(), kNoWarning.tag.data()}));
  app.add_option("--lead-s", crew.lead_s, "How much a complaint keeps; 0 for the default");
  app.add_flag("--until-marked", crew.until_marked, "Leave once a complaint has been answered");
  app.add_option("--press-at-frame", crew.press_at_frame,
                 "The last bot presses F8 once it has shown so many frames; 0 for never");
  app.add_flag("--commands", crew.commands,
               "Obey lines of \"press NUMBER BOT LEAD_S\" on standard input, and leave at its end");
  app.add_option("--screenshot-clients", crew.screenshot_clients, "Bots that take one a second");
  app.add_option("--screenshot-kb", bot.screenshot_kb, "Send noise of this size, not pictures");
  app.add_option("--latency-ms", bot.conditions.latency_ms, "Each way, times 0.5 to 1.5");
  app.add_option("--loss-percent", bot.conditions.loss_percent, "Packets lost, each way");
  app.add_option("--clock-skew-s", bot.clock_skew_s, "How wrong a bot's clock can be");
  app.add_flag("--json", bot.console.json, "Print every event as a JSON line");
  CLI11_PARSE(app, argc, argv);

  bot.server = Endpoint::parse(host, port);
  Crew(crew).run();
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "ashfall-bots: {}\n", error.what());
  return 2;
}
