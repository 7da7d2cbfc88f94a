#pragma once

#include <vector>

#include "uplink/first_answer_writer.hpp"
#include "uplink/history.hpp"
#include "uplink/live_session.hpp"
#include "uplink/reporter.hpp"

namespace tickrec::uplink {

// Cuts the room's step records into runs of about a second. The room keeps each record until its
// run is in the spool, so a crash of the uplink loses none and repeats none.
class LogWriter {
 public:
  LogWriter(LiveSession& session, History& history, Reporter& reporter);

  // Reads the room's new records, or the oldest of many, and writes the runs that are due.
  void poll();
  // Writes whatever has been read, however short the run, and reports a gap that follows it.
  void flush();
  // What has been read and not written, as a run that is in no history. A press holds that, since
  // a run for each press would make the next ones dearer (rule 45). Nothing if it does not have
  // `step`, or is not enough to re-run that with what has been written.
  std::optional<format::Packed> tail_with(Step step);
  // Whether `step` has been read, or is known to be lost.
  bool has_passed(Step step) const { return step < next_ || step <= dropped_; }

 private:
  void append(StepRecord record);
  void skip_to(Step step);
  void write_run();

  LiveSession& session_;
  History& history_;
  Reporter& reporter_;
  FirstAnswerWriter first_answers_;
  Step next_;
  std::optional<Step> dropped_;  // The newest step that the room is known to have dropped.
  std::vector<StepRecord> run_;
  std::vector<format::Object> run_objects_;  // That its readings name.
  std::optional<format::Packed> tail_;       // Of `run_` as it is now.
  uint64_t run_bytes_ = 0;
  os::Time run_started_;
};

}  // namespace tickrec::uplink
