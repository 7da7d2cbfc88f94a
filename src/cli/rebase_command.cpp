#include <sys/mman.h>

#include <nlohmann/json.hpp>

#include "base/files.hpp"
#include "base/text.hpp"
#include "cli/target.hpp"
#include "rerun/rebase/rebase.hpp"
#include "rerun/source/transfer.hpp"

namespace tickrec::cli {
namespace {

struct Rebase {
  Target target;
  std::string build;
  std::string check;
  std::vector<std::string> renames;
  std::string output;

  void declare(Arguments& arguments) {
    target.declare_with_steps(arguments);
    arguments.required("--build", build,
                       "The library to move the mark to. It must still have the bug");
    arguments.optional("--check", check,
                       "A Lua file that describes the bug, for a build that plays otherwise");
    arguments.optional("--renamed", renames, "A field or an enumerator, as in Enemy::hp=health");
    arguments.optional("--ignore", target.ignored_paths,
                       "A path to leave out when values are compared");
    arguments.optional(
        "-o,--output", output,
        "The file to write (default: a new mark in the cluster, or for a file, ID.tickrec)");
  }

  // Adds to `json` where the new mark is, and returns what a command should call it.
  std::string save(Context& context, rerun::FileRecording& made, Json& json) const {
    const MarkId mark(made.mark()->id());
    if (output.empty() && !names_a_file(target.name)) {
      const rerun::Imported imported =
          rerun::import_mark(made, cluster_of(context), context.settings().copies);
      json.update({{"mark", imported.mark.hex()}, {"problems", imported.problems}});
      return fmt::format("{}", imported.mark);
    }
    const std::string path =
        output.empty() ? fmt::format("{}{}", mark, format::kArchiveExtension) : output;
    rerun::export_mark(made, rerun::Extent::kEverything, path);
    json.update({{"mark", mark.hex()}, {"file", path}});
    return printable(path);
  }

  Exit run(Context& context) const {
    if (!output.empty() && names_open_file(output, STDOUT_FILENO))
      fail(Cause::kInvalid, "the new mark would be mixed with this command's output; name a file");
    if (!output.empty() && format::is_archive(output)) {
      fail(Cause::kRefused, "{} has a recording already; choose another name, or remove it first",
           printable(output));
    }
    const auto recording = target.open(context);
    if (recording->mark() == nullptr) fail(Cause::kNotFound, "that has no mark to rebase");
    const rerun::Trial trial = target.trial(*recording, build, check);
    const Fd file(memfd_create("tickrec-rebased", MFD_CLOEXEC), "make a memory file");
    const rerun::Rebased result =
        rerun::rebase(*recording, trial, renames, context.host().random, file.get());

    Json json{{"rebased", result.evidence.has_value()},
              {"evidence", result.evidence ? Json(name_of(*result.evidence)) : Json()},
              {"reason", result.explanation},
              {"advice", result.advice},
              {"converted", result.is_converted},
              {"carried_over", result.notes},
              {"from_mark", to_hex(recording->mark()->id())},
              {"first_step", trial.steps.first.number()},
              {"last_step", trial.steps.last.number()},
              {"mark", nullptr},
              {"file", nullptr},
              {"problems", Json::array()}};
    std::string text = fmt::format("Not rebased. {}\n", result.explanation), next = result.advice;
    if (result.evidence) {
      rerun::FileRecording made(fmt::format("/proc/self/fd/{}", file.get()));
      const std::string name = save(context, made, json);
      text = fmt::format("Rebased {} as {}. {}\n", trial.steps, name, result.explanation);
      next = fmt::format("Try your fix on it: tickrec rerun {} --build PATCHED.so", name);
    }
    for (const std::string& note : result.notes) text += fmt::format("  {}\n", note);
    for (const Json& problem : json["problems"])
      text += fmt::format("But {}\n", printable(problem.get<std::string>()));
    Context::progress("");
    context.json() ? Context::print(json) : fmt::print("{}{}\n", text, next);
    if (!result.evidence) return Exit::kInconclusive;
    return json["problems"].empty() ? Exit::kOk : Exit::kRefused;
  }
};

const Registered<Rebase> kRebase(
    Topic::kReruns, "rebase",
    "Move a mark to a later build, so that fixes to that can be tried on it",
    "tickrec rebase 3fa9c2 --build unfixed.so --check damage.lua");

}  // namespace
}  // namespace tickrec::cli
