#include "rerun/debug/attached_gdb.hpp"

#include <sys/mman.h>

#include <csignal>
#include <cstddef>
#include <thread>

#include "base/files.hpp"
#include "rerun/process/interruption.hpp"
#include "tickrec/game.h"

namespace tickrec::rerun {
namespace {

// A server's threads are no threads to gdb. So this lends it the registers of one that is parked.
constexpr std::string_view kThreadCommands = R"(
define fibre
  set $tickrec_thread = tickrec_threads
  while $tickrec_thread != 0 && $tickrec_thread->number != $arg0
    set $tickrec_thread = $tickrec_thread->next
  end
  select-frame 0
  if $tickrec_is_lent
    set $rsp = $tickrec_rsp, $rip = $tickrec_rip, $rbp = $tickrec_rbp, $rbx = $tickrec_rbx
    set $r12 = $tickrec_r12, $r13 = $tickrec_r13, $r14 = $tickrec_r14, $r15 = $tickrec_r15
    set $tickrec_is_lent = 0
  end
  if $tickrec_thread != 0 && $tickrec_thread != *(void**)&tickrec_running_thread && $tickrec_thread->stack.top != 0
    set $tickrec_rsp = $rsp, $tickrec_rip = $rip, $tickrec_rbp = $rbp, $tickrec_rbx = $rbx
    set $tickrec_r12 = $r12, $tickrec_r13 = $r13, $tickrec_r14 = $r14, $tickrec_r15 = $r15
    set $tickrec_saved = (long*)$tickrec_thread->stack.pointer, $tickrec_is_lent = 1
    set $r15 = $tickrec_saved[1], $r14 = $tickrec_saved[2], $r13 = $tickrec_saved[3]
    set $r12 = $tickrec_saved[4], $rbx = $tickrec_saved[5], $rbp = $tickrec_saved[6]
    set $rip = $tickrec_saved[7], $rsp = $tickrec_saved + 8
  end
end
document fibre
fibre NUMBER: look at that thread of the server, with bt, up and print, until the server runs again.
end
define fibres
  set $tickrec_next = tickrec_threads
  while $tickrec_next != 0
    if $tickrec_next->stack.top != 0
      printf "\nThread %u \"%s\"", $tickrec_next->number, $tickrec_next->name
      if $tickrec_next->waits_in != 0
        printf " waits in %s", $tickrec_next->waits_in
      end
      echo \n
      fibre $tickrec_next->number
      backtrace
    end
    set $tickrec_next = $tickrec_next->next
  end
  fibre 0
end
document fibres
List the server's threads, each with what it waits in and its backtrace.
end
set $tickrec_is_lent = 0
echo The server's threads take turns. `fibres` lists them, and `fibre NUMBER` selects one.\n
)";
static_assert(sizeof(ingame::SavedRegisters) == 8 * sizeof(uint64_t));

// gdb reads it as /proc/PID/fd/NUMBER.
Fd script_for_threads() {
  Fd file(memfd_create("threads.gdb", MFD_CLOEXEC), "make a script for gdb");
  write_all(file.get(), thread_commands());
  return file;
}

ProcessOptions gdb_for(pid_t game, const Fd& script, const std::vector<std::string>& commands) {
  // By offset, since the build may have no debug information.
  const std::string stop_in_step = fmt::format(
      "tbreak *(*(void**)((char*)&tickrec_game_definition + {:#x}))", offsetof(tickrec_game, step));
  const std::string pass_trapped_calls = "handle SIGSYS nostop noprint";  // For the sandbox.
  // The user's own settings have been read by now. These commands must not depend on them.
  std::vector<std::string> all{
      "set non-stop off", fmt::format("with language c -- attach {:#x}", game), pass_trapped_calls,
      "with language c -- " + stop_in_step, "continue"};
  if (script) {
    // Only there are its threads' stacks in place.
    all.insert(all.end(), {"tbreak tickrec_run_threads", "continue",
                           fmt::format("source /proc/{}/fd/{}", getpid(), script.get())});
  }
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

std::string thread_commands() {
  std::string text(kThreadCommands);
  for (const char* const resumes :
       {"continue", "step", "next", "stepi", "nexti", "finish", "until", "advance", "signal",
        "detach", "reverse-continue", "reverse-step", "reverse-next", "reverse-stepi",
        "reverse-nexti", "reverse-finish"})
    text +=
        fmt::format("define hook-{}\n  if $tickrec_is_lent\n    fibre 0\n  end\nend\n", resumes);
  return text;
}

ProcessEnd attach_gdb(Replay& replay, const std::vector<std::string>& commands) {
  const pid_t game = replay.player().pid();
  const bool is_server = replay.program().threads() != nullptr;
  const Fd script = is_server ? script_for_threads() : Fd();
  Process gdb(gdb_for(game, script, commands));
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
