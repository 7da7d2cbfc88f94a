#include <nlohmann/json.hpp>

#include "cli/target.hpp"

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
    const StepRange steps = recording->finished_steps(target.choice);
    Json changes = Json::array();
    rerun::Follower follower(path);
    const rerun::Progress progress = progress_line();
    Step next = steps.first;  // A new try goes on from here, so that no change is listed twice.
    rerun::despite_interruptions([&] {
      rerun::Replay replay(*recording, {next, steps.last},
                           {.player = target.player(), .watch = true, .uses_spare_cores = true});
      for (catch_up(replay);; replay.advance()) {
        const bool has_changed = follower.has_changed(replay.world(), replay.record());
        if (has_changed && context.json()) {
          changes.push_back(follower.json(replay.record()));
        } else if (has_changed) {
          Context::progress("");
          fmt::print("step {}{}: {}\n", replay.step(), replay.record().hash ? "" : " (unverified)",
                     follower.value() ? follower.value()->text() : "(absent)");
        }
        progress(replay.step(), steps);
        if (replay.at_end()) return;
        next = replay.step() + 1;
      }
    });
    Context::progress("");
    if (context.json()) {
      Context::print({{"path", path},
                      {"first_step", steps.first.number()},
                      {"last_step", steps.last.number()},
                      {"unverified_steps", rerun::to_json(follower.unverified())},
                      {"changes", std::move(changes)}});
    } else {
      fmt::print("{}", rerun::unverified_lines(follower.unverified()));
    }
    return Exit::kOk;
  }
};

const Registered<History> kHistory(Topic::kReruns, "history",
                                   "List each change of a value, with its step",
                                   "tickrec history 3fa9c2 'enemies[412].shield_steps'");

}  // namespace
}  // namespace tickrec::cli
