#pragma once

#include "cli/target.hpp"
#include "rerun/causes/shown_build.hpp"

namespace tickrec::cli {

// A target whose values are looked at, in the recorded build or in that of --build.
struct ShownTarget : Target {
  std::string build;

  void declare_build(Arguments& arguments) {
    arguments.optional("--build", build, "A patched library to play, from the window's start");
    arguments.flag("--afresh", afresh, "Let that build's new globals and files start with no past");
  }

  // It can play any of `steps`.
  rerun::ShownBuild shown(rerun::Recording& recording, StepRange steps) const {
    rerun::Trial whole = trial(recording, build, "");
    whole.steps = steps;
    if (whole.patched) whole.steps.first = rerun::patch_start(recording, choice, steps);
    return {recording, std::move(whole)};
  }
};

}  // namespace tickrec::cli
