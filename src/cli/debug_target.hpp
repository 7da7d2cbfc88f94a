#pragma once

#include "cli/target.hpp"
#include "rerun/debug/debug_session.hpp"

namespace tickrec::cli {

// What `debug` and `log` have in common: a recording, and perhaps another build to play it with.
struct DebugTarget : Target {
  std::string build_path;

  void declare_build(Arguments& arguments);
  // Another build takes over at the first of `steps`. Throws kRefused, with the reasons, if it
  // cannot.
  std::unique_ptr<rerun::Seeker> seeker(Context& context, rerun::Recording& recording,
                                        StepRange steps) const;
};

}  // namespace tickrec::cli
