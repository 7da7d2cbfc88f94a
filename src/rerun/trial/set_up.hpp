#pragma once

#include <atomic>
#include <future>

#include "rerun/trial/departure.hpp"
#include "rerun/trial/report.hpp"
#include "rerun/trial/trial.hpp"

namespace tickrec::rerun {

// Finds the parts of a patch that a hand-over leaves out, because the code that they change ran
// before the window: the creation of the world, a static's initialiser, the room's first steps.
class SetUpTest {
 public:
  // `original` is at the step in which the patch takes over, or has tried to. Both builds open a
  // room meanwhile, if there is a core for that. The other arguments must outlive this.
  SetUpTest(Recording& recording, const Replay& original, const Trial& trial);

  // Gives the report a doubt, unless all of the patch has had its effect on what the report says.
  // If the patch cannot open a room, it becomes a report of that. The other arguments are of the
  // hand-over.
  void vouch_for(Report& report, const std::set<std::string>& guesses,
                 const types::Redefinitions& reloaded);
  // Gives it a doubt if it would be another with other values in those: see HandOver::Outcome.
  void test_made_up_fields(Report& report, const std::set<std::string>& fields) const;

 private:
  struct NewRooms {
    std::optional<Doubt> doubt;
    std::optional<Stop> stop;               // Of the patched build.
    std::vector<uint64_t> unbuilt_statics;  // The addresses of their guards, in the original.
    std::optional<Departure> departure;     // In their first steps.
    types::Redefinitions redefinitions;
    std::vector<std::string> edited_assets;
    bool has_larger_heap = false;  // The patch's, and it is of a fixed size.
  };

  NewRooms open_new_rooms(LogCursor log_cursor, Step last) const;
  std::optional<Departure> departure_with_statics_rebuilt(const std::vector<uint64_t>& guards,
                                                          Step last) const;
  std::optional<std::string> static_changed_after_departure(const NewRooms& rooms,
                                                            const Report& report) const;
  std::optional<Departure> try_earlier_steps(const NewRooms& rooms, Report& report) const;

  Recording& recording_;
  const format::SessionInfo session_;  // The other thread's: a recording's changes as it is used.
  const Trial& trial_;
  const Snapshot handed_over_;
  bool has_first_steps_ = false;
  std::atomic<bool> needs_first_steps_ = true;
  std::future<NewRooms> new_rooms_;
};

// For an original build that cannot create its world again, as `error` says.
Doubt cannot_open_a_room(const Error& error);
// How a patched build stops if it cannot.
Stop stop_at_step_0(const Error& error);

}  // namespace tickrec::rerun
