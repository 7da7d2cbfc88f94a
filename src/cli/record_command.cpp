#include <boost/algorithm/string/case_conv.hpp>
#include <nlohmann/json.hpp>

#include "base/files.hpp"
#include "base/log_output.hpp"
#include "base/process.hpp"
#include "base/text.hpp"
#include "cli/command.hpp"
#include "cli/server_library.hpp"
#include "game/elf/file.hpp"
#include "game/io/thread_pacer.hpp"
#include "game/server/canary.hpp"
#include "sdk/room/uplink_keeper.hpp"
#include "sdk/server/host.hpp"
#include "sdk/server/supervisor.hpp"

namespace tickrec::cli {
namespace {

constexpr uint64_t kMostStepsPerSecond = 1000;

struct Record {
  static constexpr bool kRunsServers = true;

  std::vector<std::string> server;
  std::vector<std::string> modules;
  uint64_t rate = server_wire::kUsualStepsPerSecond;
  std::string room;
  std::string map;
  std::string folder;
  std::string stats;
  uint64_t watch = 0;
  bool off = false;

  void declare(Arguments& arguments) {
    arguments.optional("--module", modules, "A library that it opens with dlopen; may repeat");
    arguments.optional("--rate", rate, "Steps a second (default: 30)");
    arguments.optional("--room", room, "The room's name");
    arguments.optional("--map", map, "The map's name. Rooms on one map share stored bytes");
    arguments.optional("--folder", folder, "Record to this folder instead of a cluster");
    arguments.optional("--stats", stats, "Write the room's statistics to this file as it ends");
    arguments.optional("--watch", watch, "With rerun --serve, the client whose packets are sent");
    arguments.flag("--off", off, "Run it in the same way, but record nothing, to compare costs");
    arguments.optional("SERVER", server, "After --, the server and its arguments");
  }

  struct Library {
    std::string path;
    uint64_t seed = 0;
  };

  static std::optional<Library> as_servers_library(const std::string& path) {
    try {
      const elf::File file(read_file(path));
      if (file.symbol_named(server_wire::kServerSymbol) == nullptr) return std::nullopt;
      Library library{std::filesystem::canonical(path)};
      // An older build has no use for one, but a patch with this runtime would.
      if (file.symbol_named(ingame::kCanarySymbol) != nullptr)
        library.seed =
            ByteReader(shared_memory::random_bytes(sizeof library.seed)).fixed<uint64_t>();
      return library;
    } catch (const Error& error) {
      if (error.cause() != Cause::kInvalid) throw;
      return std::nullopt;
    }
  }

  Library library() const {
    if (server.empty()) fail(Cause::kInvalid, "name the server: tickrec record -- build/server");
    if (std::optional<Library> found = as_servers_library(library_of(server[0], modules)))
      return *found;
    fail(Cause::kInvalid,
         "{} was not built for recording. Build it with CC=\"tickrec-cc --server "
         "gcc\" and CXX=\"tickrec-cc --server g++\"",
         printable(server[0]));
  }

  static void report(const server::Host& host, const std::string& stats) {
    const tickrec_room* const ended = host.room();
    tickrec_room_stats counts{};
    tickrec_room_read_stats(ended, &counts);
    Json all{
        {"session", tickrec_room_session(ended)},  {"steps", tickrec_room_step_number(ended)},
        {"unhashed_steps", counts.unhashed_steps}, {"unlogged_steps", counts.unlogged_steps},
        {"added_p50_us", counts.added_p50_us},     {"added_p99_us", counts.added_p99_us},
        {"added_p999_us", counts.added_p999_us},   {"added_max_us", counts.added_max_us},
        {"steps_over_2ms", counts.steps_over_2ms}, {"full_core_steps", counts.full_core_steps},
        {"hurried_steps", counts.hurried_steps},   {"hurried_total_us", counts.hurried_total_us},
        {"hurried_max_us", counts.hurried_max_us}};
    const server::Costs& costs = host.costs();
    const game::ThreadPacer::Totals& threads = game::ThreadPacer::of_process().totals();
    const auto percent_of_core = [&](std::chrono::nanoseconds work) {
      return std::round(1000.0 * work / (costs.played + std::chrono::nanoseconds(1))) / 10;
    };
    for (const auto& [name, times] : {std::pair("step", &costs.step_work),
                                      {"input_wait", &costs.input_wait},
                                      {"reply_wait", &costs.reply_wait}}) {
      for (const auto& [part, percent] : {std::pair("p50", 50), {"p99", 99}, {"max", 100}})
        all[fmt::format("{}_{}_us", name, part)] = times->percentile_us(percent);
    }
    all.update({{"late_steps", costs.late_steps},
                {"core_percent", percent_of_core(costs.step_work.total())},
                {"background_percent", percent_of_core(threads.background)},
                {"interruptions", threads.interruptions},
                {"steps_with_work_left", threads.steps_with_work_left}});
    const auto ms = [](const server::Durations& times, int percent) {
      return static_cast<double>(times.percentile_us(percent)) / 1000;
    };
    log::write_to_stderr(fmt::format(
        "tickrec: its steps used {}% of one core, and {} were late. At the median and the "
        "99th percentile, a step took {:.1f} and {:.1f} ms, and a packet waited {:.1f} and "
        "{:.1f} ms for its step.\n",
        percent_of_core(costs.step_work.total()), costs.late_steps, ms(costs.step_work, 50),
        ms(costs.step_work, 99), ms(costs.input_wait, 50), ms(costs.input_wait, 99)));
    if (!stats.empty()) write_file(stats, to_line(all) + "\n");
  }

  Exit run(Context& context) const {
    if (rate == 0 || rate > kMostStepsPerSecond)
      fail(Cause::kInvalid, "--rate must be from 1 to {}", kMostStepsPerSecond);
    // The uplink reads its settings by itself.
    for (const auto& [key, value] : context.flags()) {
      const std::string given = key == "config" ? std::filesystem::absolute(value).string() : value;
      setenv(("TICKREC_" + boost::to_upper_copy(key)).c_str(), given.c_str(), 1);
    }
    allow_many_files();
    // A mark that is served has its own build and arguments.
    const auto [game, seed] = std::getenv(room::kResumeVariable) != nullptr ? Library() : library();
    // The server may change its folder.
    const std::string stats_file = stats.empty() ? "" : std::filesystem::absolute(stats).string();
    room::hand_to_uplinks(server::run_under_supervisor());
    server::Host host({.room = {.game = game.c_str(),
                                .seed = seed,
                                .room_name = room.c_str(),
                                .map_name = map.c_str(),
                                .recording = off ? TICKREC_OFF : TICKREC_RECORD,
                                .folder = folder.c_str()},
                       .config = {static_cast<uint32_t>(rate), program_of(game), server},
                       .watched_client = static_cast<uint32_t>(watch)});
    if (const std::string_view session = tickrec_room_session(host.room()); !session.empty())
      log::write_to_stderr(fmt::format("tickrec: recording session {}\n", session));
    const int code = host.run();
    report(host, stats_file);
    return static_cast<Exit>(code);
  }
};

const Registered<Record> kRecord(Topic::kServices, "record",
                                 "Run a dedicated server, and record it",
                                 "tickrec record -- build/server --port 27960");

}  // namespace
}  // namespace tickrec::cli
