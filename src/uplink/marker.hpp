#pragma once

#include <map>

#include "uplink/mark_job.hpp"
#include "uplink/press_rates.hpp"

namespace tickrec::uplink {

// Starts a job for each press, crash and hang, and for each mark that the last uplink left
// unfinished.
class Marker {
 public:
  using Windows = std::map<MarkId, StepRange>;

  explicit Marker(MarkContext& context);

  // Call it after the log has been read.
  void poll(const shared_memory::RoomState& state);
  // Those whose time has come.
  void try_put_off_again();

  bool idle() const { return jobs_.empty(); }
  bool all_answered() const;
  // See MarkJob::put_off_by(). Between their tries such marks have no job, and do not count as
  // unanswered.
  std::vector<shared_memory::Answer> put_off() const;
  // The last steps of their windows and of their aftermaths, as far as those are in the log.
  std::set<Step> logged_ends_of_put_off() const;
  // What a copy of the spool would have of each waiting mark, if anything.
  Windows windows_in_spool() const;
  // Such a copy is on the disk.
  void note_copied(const Windows& windows);
  // Call it whenever the history has been trimmed.
  void note_steps_that_left();
  // How often the spool has come to have less of an unsaved mark than the disk. Each time counts
  // for all the marks that were copied by then, since one copy has them all.
  uint64_t outlasted_steps() const { return outlasted_steps_; }
  // How many marks have left the spool.
  uint64_t completed() const { return completed_; }
  // See MarkJob::has_waited(). Those that are put off count too.
  std::set<MarkId> waiting_for(os::Duration time) const;
  bool is_awaited() const;
  Wants wants() const;

 private:
  struct PutOff {
    StepRange asked;
    os::Time since;
    os::Time next_try;
    shared_memory::Answer refusal;
    Wants wants;  // The next try, and the copy on the disk, are made from the spool.
  };

  void resume(BytesView spool_key);
  void press(const shared_memory::Press& press);
  void mark_failure(const shared_memory::RoomState& state);
  SpooledMark record_for(const Bytes& salt, Step step, uint64_t lead_steps) const;
  void start(SpooledMark record);
  os::Task<> run(MarkId id);

  MarkContext& context_;
  LiveSession& session_;
  std::map<MarkId, MarkJob> jobs_;
  std::map<MarkId, PutOff> put_off_;
  uint64_t completed_ = 0;
  // What the disk has of each unsaved mark, until it has counted.
  std::map<MarkId, std::optional<StepRange>> copied_;
  uint64_t outlasted_steps_ = 0;
  PressRates press_rates_;
  os::Scope tasks_;
};

}  // namespace tickrec::uplink
