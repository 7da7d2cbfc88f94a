// Plays the reference room flat out, recording it to the cluster that SETTINGS names, or else to
// FOLDER/tickrec. Every 10 s of play it writes FOLDER/world, appends to FOLDER/log, prints the step
// and waits for a line, so that bench/bytes/run can give the peers the very same history.
#include <fstream>
#include <iostream>
#include <random>

#include "base/step_record.hpp"
#include "game/runtime/layout.hpp"
#include "synthetic/rules.hpp"
#include "tickrec/game.h"
#include "tickrec/room.hpp"

namespace tickrec::bench {
namespace {

constexpr uint32_t kPlayers = 64;
constexpr double kMessagesPerStep = 20.0 / synthetic::kStepsPerSecond;
constexpr uint64_t kStepsPerDump = 10 * synthetic::kStepsPerSecond;

constexpr synthetic::Config kReference{
    .records = 625'000, .unique_records = 156'250, .dirty_records = 250};

void dump_world(const std::string& path) {
  const auto* header = reinterpret_cast<const ingame::WorldHeader*>(ingame::kWorldAddress);
  std::ofstream(path, std::ios::binary)
      .write(reinterpret_cast<const char*>(header),
             static_cast<std::streamsize>(header->heap_end - ingame::kWorldAddress));
}

void run(const std::string& game, const std::string& folder, uint64_t steps,
         const std::string& settings) {
  Bytes log;
  Room room(
      {.game = game,
       .seed = 1,
       .config = {reinterpret_cast<const char*>(&kReference), sizeof kReference},
       .settings = settings,
       .folder = settings.empty() ? folder + "/tickrec" : "",
       .unpaced = true,
       .on_hash = [&](uint64_t, std::optional<uint64_t> hash) { ByteWriter(log).fixed(*hash); }});
  std::mt19937_64 random(1);
  const auto add = [&](uint16_t kind, uint32_t client, size_t size) {
    Bytes data(size, '\0');
    std::ranges::generate(data, std::ref(random));
    const auto sequence = static_cast<uint32_t>(client == 0 ? 0 : room.step_number());
    room.add(kind, client, sequence, data);
    append_action(log, {kind, client, sequence, data});
  };

  for (;; room.step()) {
    if (room.step_number() % kStepsPerDump == 0) {
      dump_world(folder + "/world");
      std::ofstream(folder + "/log", std::ios::binary | std::ios::app) << std::exchange(log, {});
      std::cout << room.step_number() << '\n' << std::flush;
      std::cin.ignore();
    }
    if (room.step_number() == steps) break;
    for (uint32_t client = 1; client <= kPlayers; ++client) add(TICKREC_ACTION_INPUT, client, 4);
    for (int left = std::poisson_distribution(kMessagesPerStep)(random); left > 0; --left) {
      add(TICKREC_ACTION_BACKEND, 0, 128);
    }
  }
  if (!room.finish(std::chrono::minutes(5))) throw std::runtime_error("the uplink did not finish");
}

}  // namespace
}  // namespace tickrec::bench

int main(int argc, char** argv) {
  try {
    if (argc != 4 && argc != 5)
      throw std::runtime_error("usage: history-maker GAME.so FOLDER STEPS [SETTINGS]");
    tickrec::bench::run(argv[1], argv[2], std::stoull(argv[3]), argc == 5 ? argv[4] : "");
    return 0;
  } catch (const std::exception& error) {
    std::cerr << "history-maker: " << error.what() << '\n';
    return 2;
  }
}
