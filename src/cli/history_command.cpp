#include <nlohmann/json.hpp>

#include "cli/shown_target.hpp"

namespace tickrec::cli {
namespace {

struct History {
  ShownTarget target;
  std::string path;

  void declare(Arguments& arguments) {
    target.declare_with_steps(arguments);
    arguments.required("PATH", path, "Such as 'enemies[412].shield_steps'");
    target.declare_build(arguments);
  }

  Exit run(Context& context) const {
    const auto recording = target.open(context);
    const StepRange steps = recording->finished_steps(target.choice);
    Json changes = Json::array();
    rerun::ShownBuild build = target.shown(*recording, steps);
    rerun::Follower follower(path, build.is_patched());
    const rerun::Progress progress = progress_line();
    Step next = steps.first;  // A new try goes on from here, so that no change is listed twice.
    rerun::despite_interruptions([&] {
      const auto played = build.replay({next, steps.last}, {.uses_spare_cores = true});
      rerun::Replay& replay = *played;
      for (;; replay.advance()) {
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
