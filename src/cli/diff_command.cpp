#include <charconv>
#include <nlohmann/json.hpp>

#include "base/text.hpp"
#include "cli/shown_target.hpp"
#include "rerun/causes/value_changes.hpp"

namespace tickrec::cli {
namespace {

uint64_t step_number(std::string_view text) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end())
    fail(Cause::kInvalid, "'{}' is not a step's number", printable(text));
  return number;
}

struct Diff {
  ShownTarget target;
  std::string first, last, path;
  uint64_t limit = 100;

  void declare(Arguments& arguments) {
    target.declare_without_steps(arguments);
    arguments.required("FIRST", first, "The earlier step");
    arguments.required("LAST", last, "The later step");
    arguments.optional("PATH", path, "Such as 'enemies[].health'; without it, the whole world");
    target.declare_build(arguments);
    target.declare_take_over(arguments);
    arguments.optional("--limit", limit, "The most values to list (default: 100)");
  }

  Exit run(Context& context) {
    const StepRange steps{Step(step_number(first)), Step(step_number(last))};
    if (steps.first > steps.last) fail(Cause::kInvalid, "give the earlier step first");
    target.choice.from = steps.first.number();
    target.choice.to = steps.last.number();
    const auto recording = target.open(context);
    if (const Step finished = recording->finished_steps(target.choice).last; finished < steps.last)
      fail(Cause::kNotFound, "the last step that the room finished is {}", finished);
    target.choice.from.reset();  // It is not where a patch takes over.
    rerun::ShownBuild build = target.shown(context, *recording, steps);
    const auto world_of = [&](Step step) {
      return rerun::despite_interruptions(
          [&] { return build.replay({step, step}, {})->snapshot(); });
    };
    const rerun::Snapshot before = world_of(steps.first), after = world_of(steps.last);
    // One program for both, so that they have the same types.
    const rerun::ValueChanges changes =
        rerun::changes_between(before.view(), {*before.program, after.world->view()}, path, limit);
    StepSet unverified = recording->unhashed({steps.first, steps.first});
    if (!recording->unhashed({steps.last, steps.last}).empty())
      unverified.add({steps.last, steps.last});
    Context::progress("");
    if (context.json()) {
      Json listed = Json::array();
      for (const rerun::ValueChange& change : changes.first)
        listed.push_back({{"path", change.path}, {"old", change.before}, {"new", change.after}});
      Context::print({{"first_step", steps.first.number()},
                      {"last_step", steps.last.number()},
                      {"count", changes.count},
                      {"changes", std::move(listed)},
                      {"unverified_steps", rerun::to_json(unverified)}});
      return Exit::kOk;
    }
    for (const rerun::ValueChange& change : changes.first)
      fmt::print("{}: {} -> {}\n", printable(change.path), change.before, change.after);
    if (changes.count == 0) fmt::print("No value differs.\n");
    if (changes.count > limit)
      fmt::print("and {} more; raise --limit to see them\n", changes.count - limit);
    fmt::print("{}", rerun::unverified_lines(unverified));
    return Exit::kOk;
  }
};

const Registered<Diff> kDiff(Topic::kReruns, "diff",
                             "List the values that differ between two steps",
                             "tickrec diff 3fa9c2 5399 5400 'enemies[].shield_steps'");

}  // namespace
}  // namespace tickrec::cli
