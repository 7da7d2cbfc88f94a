#pragma once

#include "cli/target.hpp"
#include "rerun/causes/shown_build.hpp"

namespace tickrec::cli {

// A target whose values are looked at, in the recorded build or in that of --build.
struct ShownTarget : Target {
  std::string build;

  void declare_build(Arguments& arguments) {
    arguments.optional("--build", build, "A patched library to play, from the window's start");
  }

  // At --from, or else where `rerun` would start it, unless `steps` begin earlier.
  Step patch_start(rerun::Recording& recording, StepRange steps) const {
    if (choice.from) return steps.first;
    return std::min(steps.first, recording.mark() != nullptr ? recording.window().first
                                                             : recording.with_lead_up(steps).first);
  }

  // It can play any of `steps`.
  rerun::ShownBuild shown(rerun::Recording& recording, StepRange steps) const {
    rerun::Trial whole = trial(recording, build, "");
    whole.steps = {build.empty() ? steps.first : patch_start(recording, steps), steps.last};
    return {recording, std::move(whole)};
  }
};

}  // namespace tickrec::cli
