#include <nlohmann/json.hpp>

#include "base/text.hpp"
#include "cli/shown_target.hpp"
#include "cli/table.hpp"
#include "rerun/causes/blame.hpp"

namespace tickrec::cli {
namespace {

constexpr uint64_t kUsualSteps = 100;

std::string text_of(const rerun::SourceFrame& frame) {
  if (frame.file.empty()) return printable(frame.function);
  return printable(fmt::format("{}:{}, in {}", frame.file,
                               frame.line != 0 ? fmt::to_string(frame.line) : "?", frame.function));
}

void print_write(const rerun::ValueWrite& write, bool with_stack) {
  fmt::print("step {}: {} -> {}", write.step, write.before, write.after);
  if (write.stack.empty()) {
    fmt::print(", by no write that could be seen. Look at what holds it.\n");
    return;
  }
  const rerun::SourceFrame* const culprit = write.culprit();
  fmt::print(" {}\n",
             culprit != nullptr ? "at " + text_of(*culprit) : "in code without debug information");
  if (write.is_on_path)
    fmt::print("  That changed a pointer, a container or a table on the way to the value.\n");
  if (!with_stack) return;
  for (size_t i = 0; i < write.stack.size(); ++i)
    fmt::print("  #{} {}\n", i, text_of(write.stack[i]));
}

struct Blame {
  ShownTarget target;
  std::string path;
  bool all = false;
  std::optional<uint64_t> limit;

  void declare(Arguments& arguments) {
    target.declare_with_steps(arguments);
    arguments.required("PATH", path, "One value, such as 'enemies[412].shield_steps'");
    target.declare_build(arguments);
    arguments.flag("--all", all, "List each write that changed it, and not only the last");
    arguments.optional("--limit", limit, "With --all: the latest steps to list (default: 100)");
  }

  Exit run(Context& context) const {
    if (limit && (*limit == 0 || !all))
      fail(Cause::kInvalid, "--limit needs --all, and must be at least 1");
    const auto recording = target.open(context);
    rerun::BlameQuestion question{path, target.choice};
    if (all) question.listed_steps = limit.value_or(kUsualSteps);
    const rerun::Blame found =
        rerun::blame(*recording, target.trial(context, *recording, target.build, ""), question);
    Context::progress("");
    warn_of_silence(found.silent_recorders);
    if (context.json()) {
      Context::print(to_json(found));
      return Exit::kOk;
    }
    if (found.writes.empty())
      fmt::print("It is {} in all of {}.\n", found.value.value_or(""), found.searched);
    if (const uint64_t listed = limit.value_or(kUsualSteps); all && found.changed_steps > listed)
      fmt::print("It changed in {} earlier steps too; raise --limit to see them.\n",
                 found.changed_steps - listed);
    for (const rerun::ValueWrite& write : found.writes) print_write(write, !all);
    if (all && !found.writes.empty()) fmt::print("Searched {}.\n", found.searched);
    fmt::print("{}", rerun::unverified_lines(found.unverified));
    return Exit::kOk;
  }
};

const Registered<Blame> kBlame(Topic::kReruns, "blame", "Name the line that last changed a value",
                               "tickrec blame 3fa9c2 'enemies[412].shield_steps'");

}  // namespace
}  // namespace tickrec::cli
