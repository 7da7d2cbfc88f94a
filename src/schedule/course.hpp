#pragma once

#include <optional>
#include <vector>

#include "os/loop.hpp"
#include "protocol/worker.pb.h"

namespace tickrec::schedule {

// The least that is dealt out. Its times are processor time, and only estimates.
struct Segment {
  uint64_t steps = 0;
  bool can_start = true;        // A play can begin with it. That is always so of the first.
  os::Duration time_to_open{};  // For such a play.
  // What any play that is to include it takes longer to open. If that is not 0, a play goes on into
  // it only if it was meant to from its start.
  os::Duration time_to_prepare{};
  // Its world has one copy, in the same place as that of every other such segment.
  bool is_fragile = false;
};

// A job's segments, and what has come of them. It keeps rule 33: it is complete only once every
// segment has been played, each from the hash with which the one before ended.
//
// A play that fails, or does not join, may owe that to where it began. So none begins there again,
// and one from further back plays the segment. If that fails too, only plays from the first segment
// count: those alone can tell what is wrong.
class Course {
 public:
  struct Finished {
    protocol::PlayedSegment played;
    size_t play = 0;    // The caller's number for it.
    size_t origin = 0;  // The segment with which that began.
  };

  explicit Course(std::vector<Segment> segments);

  size_t size() const { return entries_.size(); }
  const Segment& operator[](size_t place) const { return entries_[place].segment; }
  // One that lies beyond a segment which ends the job counts too.
  bool is_finished(size_t place) const { return entries_[place].finished || place >= wanted_; }
  bool is_complete() const;
  // Whether a play may begin there, and whether what such a play reports counts.
  bool can_start(size_t place) const;

  void allow_start(size_t place) { entries_.at(place).segment.can_start = true; }
  // The first to finish a segment counts. Throws kUnavailable if plays from the first disagree.
  void finish(size_t place, Finished finished);
  // A play could not get the world of that segment.
  void distrust_start(size_t origin);
  // A later play did not get through `place`.
  void note_failure(size_t place, size_t origin);

  // It must be complete. The last may be one that ends the job.
  std::vector<Finished> take();

 private:
  struct Entry {
    Segment segment;
    std::optional<Finished> finished;
    bool is_distrusted = false;
    bool has_failed = false;
  };
  void check_join(size_t later);
  void find_end();

  std::vector<Entry> entries_;
  size_t wanted_;  // So many of them.
  bool is_in_one_piece_ = false;
};

}  // namespace tickrec::schedule
