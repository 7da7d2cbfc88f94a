#include <nlohmann/json.hpp>

#include "base/text.hpp"
#include "cli/debug_target.hpp"
#include "rerun/debug/attached_gdb.hpp"

namespace tickrec::cli {
namespace {

// For VS Code's C/C++ extension.
Json launch_json(const rerun::DebugSession& session) {
  Json set_up = Json::array({Json{{"text", "-enable-pretty-printing"}}});
  for (const std::string& command : session.set_up_commands())
    set_up.push_back({{"text", command}});
  const Json configuration{{"name", "tickrec"},
                           {"type", "cppdbg"},
                           {"request", "launch"},
                           {"MIMode", "gdb"},
                           {"cwd", "${workspaceFolder}"},
                           {"program", session.program_path()},
                           {"miDebuggerServerAddress", session.socket_path()},
                           {"stopAtConnect", true},
                           {"setupCommands", set_up}};
  return {{"version", "0.2.0"}, {"configurations", Json::array({configuration})}};
}

struct Debug {
  DebugTarget target{{.game_output = true}};
  std::optional<uint64_t> first;
  std::optional<uint64_t> last;
  std::vector<std::string> commands;
  bool is_server = false;
  bool attaches = false;

  void declare(Arguments& arguments) {
    target.declare_with_step(arguments);
    arguments.optional("--from", first,
                       "Going back reaches the end of this step (default: the mark's first)");
    arguments.optional("--to", last, "The last step that `continue` reaches (default: the mark's)");
    target.declare_build(arguments);
    arguments.optional("--ex", commands,
                       "A command for gdb to run once it has stopped; repeatable");
    arguments.flag("--server", is_server, "Wait for an IDE's gdb, and print its launch.json");
    arguments.flag("--attach", attaches,
                   "Attach gdb itself, which sees threads outside the world and cannot go back");
  }

  // From the world before the first that can be run.
  StepRange steps_around(rerun::Recording& recording, Step step) const {
    if (step == Step(0))
      fail(Cause::kInvalid, "step 0 is the world as created; choose a later one");
    const StepRange usual = recording.mark() ? recording.window() : StepRange{step, step};
    const StepRange steps{std::min(step - 1, first ? Step(*first) : usual.first),
                          std::max(step, last ? Step(*last) : usual.last)};
    if (first) return steps;
    return {std::min(step - 1, recording.runnable_end_of({steps.first, step}).first), steps.last};
  }

  void announce(Context& context, rerun::Recording& recording, StepRange steps, Step step,
                pid_t pid, const Json& launch = {}) const {
    const std::string& revision = recording.session().revision();
    const StepSet unverified = recording.unhashed(steps);
    if (context.json()) {
      Json answer{{"step", step.number()},
                  {"revision", revision},
                  {"pid", pid},
                  {"unverified_steps", rerun::to_json(unverified)}};
      if (is_server) answer["launch"] = launch;
      Context::print(answer);
    } else {
      fmt::print("Stopping just before step {}. The {} is of source revision {}.\n", step,
                 target.build_path.empty() ? "build" : "recorded build, which yours replaces,",
                 revision.empty() ? "(not recorded)" : printable(revision));
      fmt::print("{}", rerun::unverified_lines(unverified));
      if (is_server) {
        fmt::print("Waiting for a debugger. Save this as .vscode/launch.json:\n{}\n",
                   launch.dump(2));
      } else if (!attaches) {
        fmt::print("`reverse-continue` goes back, and `help tickrec` lists more commands.\n");
      }
    }
    Context::flush();
  }

  Exit run(Context& context) const {
    if (is_server && (attaches || !commands.empty()))
      fail(Cause::kInvalid, "--server starts no gdb, so it takes neither --ex nor --attach");
    const auto recording = target.open(context);
    const Step step = recording->one_step_of(recording->steps(target.choice), target.choice);
    const StepRange steps = steps_around(*recording, step);
    const auto seeker = target.seeker(context, *recording, steps);
    ProcessEnd gdb;
    if (attaches) {
      const auto replay = seeker->replay_at(step - 1);
      announce(context, *recording, steps, step, replay->player().pid());
      gdb = rerun::attach_gdb(*replay, commands);
    } else if (rerun::DebugSession session(*seeker, step); is_server) {
      announce(context, *recording, steps, step, session.pid(), launch_json(session));
      session.serve_until_signalled();
    } else {
      announce(context, *recording, steps, step, session.pid());
      std::vector<std::string> all{"tickrec enter"};
      all.insert(all.end(), commands.begin(), commands.end());
      gdb = session.run_gdb({.arguments = {"gdb", "-quiet"}}, all);
    }
    if (!gdb.succeeded()) fail(Cause::kSystem, "gdb {}", gdb.describe());
    return Exit::kOk;
  }
};

const Registered<Debug> kDebug(Topic::kReruns, "debug",
                               "Open gdb in a step, and run the game forwards or backwards",
                               "tickrec debug 3fa9c2 --step 5400 --ex 'break apply_damage'");

}  // namespace
}  // namespace tickrec::cli
