#pragma once

#include <optional>
#include <vector>

#include "base/step_record.hpp"
#include "base/step_set.hpp"
#include "format/window.hpp"
#include "protocol/fetcher.hpp"
#include "rerun/source/gaps.hpp"
#include "rerun/source/set_up.hpp"

namespace tickrec::rerun {

// A step's time.
// The reference room's. It stands in for a mark that gives none, and for any less, since falling
// back on an earlier checkpoint takes some round trips too.
constexpr uint32_t kUsualStepUs = 2000;

// What the clients saw at a step is told from their uploads this far around it.
inline uint64_t shown_reach_steps(const format::SessionInfo& session) {
  constexpr uint64_t kSeconds = 10;
  return kSeconds * session.steps_per_second();
}

// A mark opens the same steps without such a hold.
inline bool only_saves_time(format::Hold::Purpose purpose) {
  return purpose == format::Hold::SPLITS || purpose == format::Hold::SHORTCUT;
}

// The steps that a user asked for.
struct StepChoice {
  std::optional<uint64_t> step;
  std::optional<uint64_t> from;
  std::optional<uint64_t> to;
};

// What is kept of one session, in a cluster or in a file, and perhaps one mark in it. Calls block.
class Recording {
 public:
  virtual ~Recording() = default;

  const format::SessionInfo& session() const { return session_; }
  // Null if no mark was chosen.
  const format::MarkInfo* mark() const { return holds_.empty() ? nullptr : &holds_[0].mark(); }
  const std::vector<format::Hold>& holds() const { return holds_; }
  virtual std::vector<format::Fact> facts() const { return facts_; }
  // For whoever copies the mark: takes in every hold that it is known to have, however slow their
  // holders are, and returns facts(). With `only_windows`, no other hold can be a gap.
  virtual std::vector<format::Fact> gather(Gaps& /*gaps*/, bool /*only_windows*/) {
    return facts();
  }
  // Why window() may be less than all that the mark was promised.
  virtual Gaps window_gaps() const { return {}; }

  // Whether someone has chosen to leave the session's first steps out of it.
  virtual bool is_an_excerpt() const;

  // The mark's steps, hashed or not (rule 9).
  StepRange window() const;
  // What `choice` leaves open is taken from the window or, with no mark, from the end of the log.
  StepRange steps(const StepChoice& choice);
  // The same, but by default without a step in which the room died, since that has no world.
  StepRange finished_steps(StepChoice choice);
  // The step after `step`, if the mark is of the room dying in it. Otherwise null.
  const StepRecord* unfinished_step_after(Step step);
  // For a command about one step: the last of `steps`, but by default none past the marked one.
  Step one_step_of(StepRange steps, const StepChoice& choice) const;
  // `steps` and as much of the ten minutes before them as can be re-run.
  StepRange with_lead_up(StepRange steps);
  // The last step that the log reaches from `step` with no gap, within ten minutes.
  Step log_end_after(Step step);

  // Makes later looks wait for slow recorders, since what clients sent has only one copy.
  virtual void want_every_piece() {}
  // How many recorders were missing from a look, at most.
  virtual unsigned silent_recorders() const { return 0; }
  // The ledger could not be reached, so its mark may have been released or widened.
  virtual bool is_unconfirmed() const { return false; }
  // The ledger has yet to say so. It may be played, but gives no verdict (rule 38).
  virtual bool is_provisional() const { return false; }
  // Every piece that is known so far, after a look for more of `steps`.
  const std::vector<format::Piece>& pieces_around(StepRange steps);
  const std::vector<format::Piece>& known_pieces() const { return pieces_; }
  // How to re-run all of `steps`. Throws kRefused and names the steps if there is a gap, and
  // kUnavailable if what is lacking may only be out of reach.
  format::WindowPlan plan(StepRange steps);
  // Those of `steps` that can be re-run, but that the live room left unhashed.
  StepSet unhashed(StepRange steps);
  // The steps strictly inside `steps` that have a checkpoint, in order, as far as is known without
  // asking anyone. A new mark's split points count once they are held, or are being striped.
  std::vector<Step> split_points(StepRange steps) const;
  // Whether its mark has a hold of purpose SPLITS, or expects one.
  bool has_split_points() const;
  bool is_split_point(const format::Piece& checkpoint) const;  // Of that hold.
  // The steps that it is expected to have, until it is known or overdue.
  std::vector<Step> late_split_points() const;
  // Takes that hold in, if it is of use for `steps` and comes soon. Otherwise it is overdue.
  void await_split_points(StepRange steps);
  // Whether plan() would succeed.
  bool reaches(StepRange steps);
  // As much of the end of `steps` as can be re-run. Throws as plan() does if that is nothing.
  StepRange runnable_end_of(StepRange steps);
  // Whether one of those two has had to leave out steps that a silent recorder may have.
  bool has_missed_steps() const { return has_missed_steps_; }

  // As protocol::Fetcher::fetch.
  virtual std::vector<ObjectId> fetch(std::vector<protocol::Wanted> wanted,
                                      const protocol::Fetcher::Take& take,
                                      os::Duration patience) = 0;
  // For what a caller can do without. A recorder that holds it up counts among the silent ones.
  virtual void fetch_in_reach(std::vector<protocol::Wanted> wanted,
                              const protocol::Fetcher::Take& take) {
    fetch(std::move(wanted), take, {});
  }
  // About how long that would take at the least, with checking and unpacking them.
  virtual os::Duration time_to_fetch(const std::vector<protocol::Wanted>& wanted) const;
  virtual os::Duration round_trip() const { return {}; }
  // For whoever asks whether the recording is whole: no part of a world is then made again.
  void want_stored_bytes() { wants_stored_bytes_ = true; }
  bool wants_stored_bytes() const { return wants_stored_bytes_; }
  // Throws kUnavailable unless all of them arrive. `what` names them, such as "the build".
  void fetch_all(std::vector<protocol::Wanted> wanted, const protocol::Fetcher::Take& take,
                 std::string_view what);
  // For a run of one step. If that is what a hang's mark stored, and the step went on after all,
  // the run that has most of it. Otherwise `run`.
  format::Object fullest_twin_of(format::Object run);

  // Puts in the readings for which the names of objects stand. Throws as fetch_all() does.
  void load_readings(Bytes& readings);
  const SetUp& set_up();
  const Bytes& set_up_readings() { return set_up().readings(); }
  // True if a new mark's hold announced the piece, none keeps it yet, and no fetch has missed it.
  bool is_on_its_way(const format::Piece& piece) const;
  // A hold announced it, and none keeps it, so it may never have arrived.
  bool is_only_a_hint(const format::Piece& piece) const;
  // The step of a shortcut that was being compressed when the mark was answered, until it is held
  // or overdue.
  std::optional<Step> late_shortcut() const;
  // About how long playing so many steps takes, as far as the mark's room has said.
  os::Duration time_to_play(uint64_t steps) const;
  // Takes in the mark's later holds, until that shortcut is among them or `patience` has passed.
  virtual void await_late_shortcut(os::Duration /*patience*/) {}
  // Says that objects of `steps` could not be fetched. Later plans use other holders if there are
  // any, and otherwise other pieces.
  void do_without(const std::vector<ObjectId>& missing, StepRange steps);

 protected:
  struct Found {
    std::vector<format::Piece> pieces;
    bool new_holders = false;
    bool is_all = true;  // False if some recorder did not answer.
  };
  // Looks beyond what the mark's holds name.
  virtual Found look_for(StepRange steps) = 0;
  virtual void look_for_splits(os::Duration /*patience*/) {}
  const format::Hold* splits() const;                                   // Null if it is not known.
  const std::vector<format::Piece>& points() const { return points_; }  // Of that hold.
  void choose_mark(std::vector<format::Hold> holds, std::vector<format::Fact> facts);
  void add_hold(format::Hold hold);
  // The late shortcut, which its holders have begun to receive.
  void add_arriving_shortcut(const format::Piece& shortcut);

  format::SessionInfo session_;
  format::LogAccount log_account_;  // look_for() keeps it up to date.
  bool settled_ = false;            // The mark is too old for a shortcut to be still on its way.

 private:
  void with_objects_of(BytesView readings,
                       const std::function<void(const format::ContentOf&)>& use);
  std::optional<Step> newest_logged_step() const;
  StepRange last_stretch();
  const std::optional<StepRecord>& unfinished_step();
  bool add_pieces(StepRange steps);
  std::optional<StepRange> look_for_runnable(StepRange steps);

  std::vector<format::Hold> holds_;
  std::vector<format::Fact> facts_;
  std::vector<format::Piece> pieces_;
  std::vector<format::Piece> points_;
  std::vector<StepRange> looked_for_;
  std::vector<ObjectId> unfetchable_;
  std::optional<StepRecord> unfinished_;
  std::optional<SetUp> set_up_;
  bool has_read_last_step_ = false;
  bool has_waited_ = false;
  bool has_awaited_splits_ = false;
  bool wants_stored_bytes_ = false;
  bool out_of_reach_ = false;
  bool has_missed_steps_ = false;
};

}  // namespace tickrec::rerun
