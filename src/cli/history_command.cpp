#include <nlohmann/json.hpp>

#include "base/text.hpp"
#include "cli/shown_target.hpp"
#include "rerun/causes/path_pattern.hpp"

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

  void show(const rerun::PatternFollower::Change& change, const StepRecord& record,
            Json* changes) const {
    constexpr uint64_t kMostValues = 256;
    const auto& [its_path, value] = change;
    if (changes != nullptr) {
      changes->push_back({{"step", record.step.number()},
                          {"verified", record.hash && target.build.empty()},
                          {"absent", !value},
                          {"value", value ? value->json(kMostValues) : Json()}});
      if (rerun::is_pattern(path)) changes->back()["path"] = its_path;
      return;
    }
    Context::progress("");
    fmt::print("step {}{}: {}{}\n", record.step, record.hash ? "" : " (unverified)",
               rerun::is_pattern(path) ? printable(its_path) + " = " : "",
               value ? value->text() : "(absent)");
  }

  Exit run(Context& context) const {
    const auto recording = target.open(context);
    const StepRange steps = recording->finished_steps(target.choice);
    Json changes = Json::array();
    rerun::ShownBuild build = target.shown(context, *recording, steps);
    rerun::PatternFollower follower(path);
    StepSet unverified;
    const rerun::Progress progress = progress_line();
    Step next = steps.first;  // A new try goes on from here, so that no change is listed twice.
    rerun::despite_interruptions([&] {
      const auto played = build.replay({next, steps.last}, {.uses_spare_cores = true});
      rerun::Replay& replay = *played;
      for (;; replay.advance()) {
        auto changed = follower.changes(replay.world());
        if (changed.empty() && replay.step() == steps.first)
          changed.emplace_back(path, std::nullopt);
        for (const auto& change : changed)
          show(change, replay.record(), context.json() ? &changes : nullptr);
        if (!replay.record().hash) unverified.add({replay.step(), replay.step()});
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
                      {"unverified_steps", rerun::to_json(unverified)},
                      {"changes", std::move(changes)}});
    } else {
      fmt::print("{}", rerun::unverified_lines(unverified));
      if (!target.choice.to && !target.choice.step &&
          recording->unfinished_step_after(steps.last) != nullptr)
        fmt::print(
            "Step {} never finished, so it has no values. `tickrec blame` searches it too.\n",
            steps.last + 1);
    }
    return Exit::kOk;
  }
};

const Registered<History> kHistory(Topic::kReruns, "history",
                                   "List each change of a value, with its step",
                                   "tickrec history 3fa9c2 'enemies[412].shield_steps'");

}  // namespace
}  // namespace tickrec::cli
