#pragma once

#include <future>

#include "rerun/report.hpp"
#include "rerun/trial.hpp"

namespace tickrec::rerun {

// Finds the parts of a patch that a hand-over leaves out, because the code that they change ran
// before the window: the creation of the world, a static's initialiser, the room's first steps.
class SetUpTest {
 public:
  // Has both builds create their worlds from the seed, on another thread. The arguments other than
  // `original` must outlive it.
  SetUpTest(Recording& recording, const Replay& original, const Trial& trial);

  // Call it when the patch has taken the world over from `original`.
  void note_hand_over(const Replay& original);
  // Gives the report a doubt, unless all of the patch has had its effect on what the report says.
  // If the patch cannot open a room, it becomes a report of that.
  void vouch_for(Report& report);

 private:
  struct Creation {
    std::optional<Doubt> doubt;
    std::optional<Stop> stop;               // Of the patched build.
    std::vector<uint64_t> unbuilt_statics;  // The addresses of their guards, in the original.
  };

  Creation create_both(Bytes original) const;
  std::optional<std::string> change_to_statics(const std::vector<uint64_t>& guards,
                                               Step last) const;
  std::optional<std::string> change_to_first_steps() const;

  Recording& recording_;
  const format::SessionInfo session_;  // The other thread's: a recording's changes as it is used.
  const Trial& trial_;
  std::optional<Snapshot> handed_over_;
  std::future<Creation> creation_;
};

// For an original build that cannot create its world again, as `error` says.
Doubt cannot_open_a_room(const Error& error);
// How a patched build stops if it cannot.
Stop stop_at_step_0(const Error& error);

}  // namespace tickrec::rerun
