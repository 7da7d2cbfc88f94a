#pragma once

#include <deque>
#include <map>

#include "format/log.hpp"
#include "rerun/source/recording.hpp"

namespace tickrec::rerun {

using Objects = std::map<ObjectId, format::Object>;

// Reads a plan's log forwards, from its checkpoint's step. It fetches a few megabytes at a time, so
// that hours cost no more memory than minutes, and gives only records whose chain it has checked.
// A copy goes on by itself from the same place.
class LogCursor {
 public:
  // It may begin with a later step than the checkpoint's.
  LogCursor(Recording& recording, const format::WindowPlan& plan, std::optional<Step> first = {});
  // Of steps that no room has played. They follow each other.
  explicit LogCursor(std::deque<StepRecord> records);

  // The next stretch of the log, for a caller that fetches it along with something else.
  std::vector<protocol::Wanted> next_wanted() const;
  // `objects` has all of next_wanted(). Throws kRefused, naming the steps, if the chain is broken.
  void take_next(const Objects& objects);

  // `step` is in the plan, and not forgotten. The result is valid until it is forgotten.
  const StepRecord& at(Step step);
  // They are fetched only if they are asked for, so at() leaves them out of step 0.
  const Bytes& set_up_readings();
  // For this cursor and its later copies. The step's own answers win.
  void add_readings(Step step, BytesView readings);
  // From now on it fetches from this view of the same recording.
  void read_from(Recording& view) { recording_ = &view; }
  void forget_before(Step step);
  // Forgets all but the last of them.
  std::deque<StepRecord> take(StepRange steps);

 private:
  Recording* recording_ = nullptr;
  std::deque<format::Piece> unread_;
  format::LogReader reader_;
  std::deque<StepRecord> records_;
};

// The log from step 0 to `last`, if that is still kept and in reach. A mark need not hold it.
std::optional<std::deque<StepRecord>> read_first_steps(Recording& recording, Step last);

}  // namespace tickrec::rerun
