// Finds the commit with which a recording first shows a bug. docs/bisect.md
#pragma once

#include "rerun/bisect/symptom.hpp"
#include "rerun/bisect/window_plays.hpp"
#include "rerun/bisect/work_tree.hpp"

namespace tickrec::rerun {

struct TriedCommit {
  Commit commit;
  Finding finding;
  std::string method;  // A Method's name, or "converted". Empty if nothing was played.
  os::Duration build_time{}, play_time{};
  bool is_confirmation = false;  // It played from step 0, to test what the window had shown.
};

struct BisectOptions {
  std::string good, bad;  // As git names them.
  // Builds what is checked out, and gives the library. Throws kInvalid or kNotFound if that commit
  // has none.
  std::function<SharedBytes(const Commit&)> build;
  std::function<void(const TriedCommit&)> on_tried;
};

// Its texts are whole sentences, safe for a terminal.
struct Bisection {
  std::optional<Symptom> symptom;
  std::vector<TriedCommit> tried;  // In order, starting with the bad end and the good one.
  std::vector<TriedCommit> confirmations;
  std::optional<Commit> first_bad;
  std::string reason;                // Why there is none.
  std::vector<Commit> suspects;      // Each that may be the first, if they are known.
  std::vector<std::string> caveats;  // What the plays of it and its parents could not show.
  bool is_put_back = true;           // The work tree.
};

// Tries both ends, and then halves what lies between them, in the current folder's work tree.
// The recorded world is the recorded build's work, and may frame a commit. So the commit is named
// only if plays from step 0 point to no other, and nor do those of other inputs.
// Throws for trouble that is not one commit's.
Bisection bisect(const WindowPlays& plays, const BisectOptions& options);

}  // namespace tickrec::rerun
