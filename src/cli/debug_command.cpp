#include <nlohmann/json.hpp>

#include "base/text.hpp"
#include "cli/target.hpp"
#include "rerun/replay/debugger.hpp"

namespace tickrec::cli {
namespace {

struct Debug {
  Target target;
  std::optional<uint64_t> last;
  std::vector<std::string> commands;

  void declare(Arguments& arguments) {
    target.declare_with_step(arguments);
    arguments.optional("--to", last, "The last step that `continue` reaches (default: the mark's)");
    arguments.optional("--ex", commands,
                       "A command for gdb to run once it has stopped; repeatable");
  }

  Exit run(Context& context) const {
    const auto recording = target.open(context);
    const Step step = recording->one_step_of(recording->steps(target.choice), target.choice);
    if (step == Step(0))
      fail(Cause::kInvalid, "step 0 is the world as created; choose a later one");
    const Step end = last ? Step(*last) : recording->mark() ? recording->window().last : step;
    rerun::Replay replay(*recording, {step - 1, std::max(step, end)},
                         {.player = {.show_output = true, .debuggable = true},
                          .wait_at_first_step = true,
                          .debug_info = format::DebugInfo::kWith});
    catch_up(replay);

    const std::string& revision = recording->session().revision();
    const StepSet unverified = recording->unhashed(replay.steps());
    if (context.json()) {
      Context::print({{"step", step.number()},
                      {"revision", revision},
                      {"pid", replay.player().pid()},
                      {"unverified_steps", rerun::to_json(unverified)}});
    } else {
      fmt::print("Stopping just before step {}. The build is of source revision {}.\n", step,
                 revision.empty() ? "(not recorded)" : printable(revision));
      fmt::print("{}", rerun::unverified_lines(unverified));
      std::fflush(stdout);
    }
    const ProcessEnd gdb = rerun::run_debugger(replay, commands);
    if (!gdb.succeeded()) fail(Cause::kSystem, "gdb {}", gdb.describe());
    return Exit::kOk;
  }
};

const Registered<Debug> kDebug(Topic::kReruns, "debug",
                               "Open gdb on the recorded build, just before a step",
                               "tickrec debug 3fa9c2 --step 5400 --ex 'break apply_damage'");

}  // namespace
}  // namespace tickrec::cli
