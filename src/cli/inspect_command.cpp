#include <nlohmann/json.hpp>

#include "base/text.hpp"
#include "cli/shown_target.hpp"
#include "rerun/replay/traffic.hpp"

namespace tickrec::cli {
namespace {

using types::Value;

// One line for each part of a struct or a list.
void print_value(const std::string& path, const Value& value, uint64_t limit) {
  constexpr uint64_t kValuesInALine = 16;
  if (value.form() == Value::Form::kScalar) {
    fmt::print("{} = {}\n", path, value.text());
  } else if (value.form() == Value::Form::kPointer) {
    if (!value.leads_first()) fmt::print("{} = {}\n", path, value.text());
    print_value(path, value.target(), limit);
  } else if (value.form() != Value::Form::kList) {
    const std::vector<Value::Named> fields = value.fields();
    const uint64_t shown =
        value.form() == Value::Form::kTable ? std::min(fields.size(), limit) : fields.size();
    for (const auto& [name, field] : std::span(fields).first(shown)) {
      fmt::print("{}{}{} = {}\n", path, path.empty() || name.starts_with('[') ? "" : ".",
                 printable(name), field.text(kValuesInALine));
    }
    if (fields.empty() && !path.empty()) fmt::print("{} = {{}}\n", path);
    if (fields.size() > shown)
      fmt::print("and {} more; raise --limit to see them\n", fields.size() - shown);
  } else {
    const uint64_t size = value.size();
    for (uint64_t index = 0; index < std::min(size, limit); ++index) {
      fmt::print("{}[{}] = {}\n", path, index, value.element(index)->text(kValuesInALine));
    }
    if (size == 0) fmt::print("{} = []\n", path);
    if (size > limit) fmt::print("and {} more; raise --limit to see them\n", size - limit);
  }
}

struct Inspect {
  ShownTarget target;
  std::string path;
  std::optional<uint64_t> limit;
  bool actions = false;
  bool messages = false;

  void declare(Arguments& arguments) {
    target.declare_with_step(arguments);
    arguments.optional("PATH", path, "Such as 'enemies[412].health'; without it, an overview");
    target.declare_build(arguments);
    target.declare_take_over(arguments);
    arguments.optional("--limit", limit, "Elements to list (default: 50; 10,000 values as JSON)");
    arguments.flag("--actions", actions, "List the step's actions, as an overview does");
    arguments.flag("--messages", messages, "List its outgoing messages, as an overview does");
  }

  Exit run(Context& context) const {
    const auto recording = target.open(context);
    const Step step =
        recording->one_step_of(recording->finished_steps(target.choice), target.choice);
    rerun::ShownBuild build = target.shown(context, *recording, {step, step});
    const auto replay = rerun::despite_interruptions(
        [&] { return build.replay({step, step}, {.play_first_step = true}); });
    Context::progress("");
    rerun::Sight sight = replay->sight();
    sight.is_patched = build.is_patched();
    sight.unfinished = recording->unfinished_step_after(step);
    if (context.json()) {
      Context::print(sight.json(path, limit.value_or(10'000)));
      return Exit::kOk;
    }

    if (path.empty() || sight.unfinished != nullptr) fmt::print("Step {}\n", step);
    if (!sight.record.hash) fmt::print("Unverified: the live room has no hash of this step.\n");
    print_value(printable(path), sight.value(path), limit.value_or(50));
    if (actions || path.empty()) {
      fmt::print("Actions:\n{}", rerun::actions_as_text(sight.record.actions));
    }
    if (messages || path.empty()) {
      fmt::print("Outgoing messages:\n{}", sight.messages
                                               ? rerun::messages_as_text(*sight.messages)
                                               : "  not known: no earlier step is kept\n");
    }
    if (sight.unfinished != nullptr && (actions || path.empty())) {
      fmt::print("Actions of step {}, which never finished:\n{}", sight.unfinished->step,
                 rerun::actions_as_text(sight.unfinished->actions));
    }
    return Exit::kOk;
  }
};

const Registered<Inspect> kInspect(Topic::kReruns, "inspect",
                                   "Print hidden state, actions and messages at a step",
                                   "tickrec inspect 3fa9c2 --step 5400 'enemies[412]'");

}  // namespace
}  // namespace tickrec::cli
