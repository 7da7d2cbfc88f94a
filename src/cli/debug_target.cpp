#include "cli/debug_target.hpp"

#include "rerun/causes/shown_build.hpp"

namespace tickrec::cli {

void DebugTarget::declare_build(Arguments& arguments) {
  arguments.optional("--build", build_path, "Play with this build: a patch, or an unoptimised one");
  arguments.flag("--afresh", afresh, "Let that build's new globals and files start with no past");
}

std::unique_ptr<rerun::Seeker> DebugTarget::seeker(Context& context, rerun::Recording& recording,
                                                   StepRange steps) const {
  rerun::Trial play = trial(context, recording, build_path, "");
  play.steps = steps;
  play.cache = cache_folder(context);
  auto seeker = rerun::despite_interruptions([&] {
    if (!play.patched) return rerun::seeker_for(recording, play, nullptr);
    rerun::Trial whole = play;
    whole.steps.first = rerun::patch_start(recording, choice, steps);
    const rerun::PatchRun patch = rerun::start_to_show(recording, whole);
    if (!patch.start)
      fail(Cause::kRefused, "that build cannot play these steps.\n{}",
           rerun::to_text(patch.report));
    return rerun::seeker_for(recording, play, &patch);
  });
  Context::progress("");
  return seeker;
}

}  // namespace tickrec::cli
