#pragma once

#include "cli/target.hpp"
#include "rerun/causes/shown_build.hpp"

namespace tickrec::cli {

// A target whose values are looked at, in the recorded build or in that of --build.
struct ShownTarget : Target {
  std::string build;
  std::optional<uint64_t> take_over;

  void declare_build(Arguments& arguments) {
    arguments.optional(
        "--build", build,
        "A patched library to play, from the window's start, or for earlier steps from step 0");
    declare_files(arguments, files);
    arguments.flag("--afresh", afresh, "Let that build's new globals and files start with no past");
  }

  // For a command whose steps are named otherwise.
  void declare_take_over(Arguments& arguments) {
    arguments.optional("--from", take_over, "With --build: the step at which it takes over");
  }

  // It can play any of `steps`.
  rerun::ShownBuild shown(Context& context, rerun::Recording& recording, StepRange steps) const {
    rerun::Trial whole = trial(context, recording, build, "");
    whole.steps = steps;
    if (take_over && (!whole.patched || Step(*take_over) > steps.first))
      fail(Cause::kInvalid, "--from needs --build, and a step no later than {}", steps.first);
    if (whole.patched)
      whole.steps.first = rerun::patch_start(
          recording, take_over ? rerun::StepChoice{.from = take_over} : choice, steps);
    return {recording, std::move(whole)};
  }
};

}  // namespace tickrec::cli
