#include "rerun/replay/debugger.hpp"

#include <csignal>
#include <cstddef>
#include <thread>

#include "base/files.hpp"
#include "rerun/process/interruption.hpp"
#include "tickrec/game.h"

namespace tickrec::rerun {
namespace {

ProcessOptions gdb_for(pid_t game, const std::vector<std::string>& commands) {
  // By offset, since the build may have no debug information.
  const std::string stop_in_step = fmt::format(
      "tbreak *(*(void**)((char*)&tickrec_game_definition + {:#x}))", offsetof(tickrec_game, step));
  const std::string pass_trapped_calls = "handle SIGSYS nostop noprint";  // For the sandbox.
  // The user's own settings have been read by now. These commands must not depend on them.
  std::vector<std::string> all{
      "set non-stop off", fmt::format("with language c -- attach {:#x}", game), pass_trapped_calls,
      "with language c -- " + stop_in_step, "continue"};
  all.insert(all.end(), commands.begin(), commands.end());
  ProcessOptions gdb{.arguments = {"gdb", "-quiet"}};
  for (const std::string& command : all)
    gdb.arguments.insert(gdb.arguments.end(), {"-ex", command});
  return gdb;
}

bool is_traced(pid_t pid) {
  return read_file(fmt::format("/proc/{}/status", pid)).find("TracerPid:\t0\n") == Bytes::npos;
}

// Reports how the steps ended, unless that is because the engineer left gdb.
void feed_steps(Replay& replay, pid_t game) {
  try {
    while (!replay.at_end()) replay.advance();
    if (!is_traced(game)) return;
    fmt::print(stderr,
               "tickrec: step {} was the last, so the game now waits; Ctrl-C returns to gdb\n",
               replay.step());
  } catch (const Stopped& stopped) {
    if (stopped.stop().kind == Stop::Kind::kDiverged) {
      fmt::print(stderr, "tickrec: the game {}\n", stopped.stop().how);
    }
  } catch (const Interrupted&) {
    return;  // gdb has killed it, or says who has.
  } catch (const Error& error) {
    fmt::print(stderr, "tickrec: {}\n", error.what());
  }
}

}  // namespace

ProcessEnd run_debugger(Replay& replay, const std::vector<std::string>& commands) {
  const pid_t game = replay.player().pid();
  Process gdb(gdb_for(game, commands));
  std::signal(SIGINT, SIG_IGN);  // Ctrl-C is for gdb.
  // From the moment that gdb attaches, the game runs only once it has set the breakpoint.
  while (!is_traced(game) && !gdb.poll()) std::this_thread::sleep_for(std::chrono::milliseconds(5));
  if (const auto end = gdb.poll()) return *end;
  replay.go_on();
  const std::jthread feeder(feed_steps, std::ref(replay), game);
  const ProcessEnd end = gdb.wait();
  replay.player().kill();
  return end;
}

}  // namespace tickrec::rerun
