#include "base/text.hpp"
#include "cli/target.hpp"
#include "rerun/inspection.hpp"

namespace tickrec::cli {
namespace {

struct History {
  Target target;
  std::string path;

  void declare(Arguments& arguments) {
    target.declare_with_steps(arguments);
    arguments.required("PATH", path, "Such as 'enemies[412].shield_steps'");
  }

  Exit run(Context& context) const {
    const auto recording = target.open(context);
    const StepRange steps = recording->steps(target.choice);
    rerun::Replay replay(*recording, steps, {.player = target.player(), .watch = true});
    Json changes = Json::array();
    const auto show = [&](const rerun::Change& change) {
      if (context.json()) {
        changes.push_back(to_json(change));
      } else {
        Context::progress("");
        fmt::print("step {}: {}\n", change.step, change.value ? change.value->text() : "(absent)");
      }
      return true;
    };
    rerun::follow(replay, path, show, progress_line());
    Context::progress("");
    if (context.json()) {
      Context::print({{"path", path},
                      {"first_step", steps.first.number()},
                      {"last_step", steps.last.number()},
                      {"changes", std::move(changes)}});
    }
    return Exit::kOk;
  }
};

const Registered<History> kHistory("history", "List each change of a value, with its step",
                                   "tickrec history 3fa9c2 'enemies[412].shield_steps'");

}  // namespace
}  // namespace tickrec::cli
