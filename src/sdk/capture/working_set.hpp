#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "sdk/capture/bounded_tracker.hpp"

namespace tickrec::capture {

// Stands in for write marks in a room whose steps are long, and write much the same pages each
// time. Those pages are left open and hashed after every step. The rest are protected, and show a
// write by a page fault. Marks cost in proportion to a step's length, and this does not.
//
// Marks go on until few pages are open, and come back whenever there are many. A step with too many
// faults escapes, as in BoundedTracker, and the room then keeps to its marks for a while.
class WorkingSet {
 public:
  // Hashing this many takes about 0.8 ms.
  static constexpr size_t kMostOpenPages = 2048;

  // It uses the means of `idle`, which must stand by for as long as this lives.
  WorkingSet(const Memory& memory, BoundedTracker& idle);
  ~WorkingSet();

  // Whether the next step needs no marks. It changes only in collect().
  bool replaces_marks() const { return replaces_marks_; }
  uint64_t escapes() const { return escapes_; }

  void begin_step();
  // Returns what page faults cost during the step.
  Duration end_step();
  // The next collect() does not start it. One that is on stays so.
  void put_off() { steps_to_wait_ = std::max(steps_to_wait_, 2U); }
  // If the step had no marks, this makes stale each page that it may have written. Either way, it
  // prepares for the next. Call it before PageHashes::next_step().
  void collect(PageHashes& hashes, Duration added_by_marks, Deadline deadline);

 private:
  // The pages of a block that were added in this span of steps, or in the one before.
  class Lately {
   public:
    void add(PageSet pages) { newer_ |= pages; }
    void forget_older() { older_ = std::exchange(newer_, 0); }
    PageSet all() const { return newer_ | older_; }

   private:
    PageSet newer_ = 0;
    PageSet older_ = 0;
  };
  struct Block {
    PageSet open = 0;  // After this step, and after the one before.
    PageSet was_open = 0;
    Lately lately_open;
    Lately regular;  // They are written too often to be worth protecting.
  };

  bool is_worth_starting(const PageHashes& hashes, Duration added_by_marks);
  // Returns false if the world now takes too long to escape from.
  bool cover(const PageHashes& hashes);
  void start(const PageHashes& hashes);
  // Fills in each Block::open, and returns how many pages that is.
  size_t list_open_pages();
  PageSet pages_to_protect(size_t index, PageSet changed);
  void plan_to_protect(const PageHashes& hashes);
  // The step's page faults so far, less those that it is known to have had unrecorded too.
  size_t added_faults() const;
  void on_alarm();
  void escape();
  void give_up();

  WriteTracker& tracker_;
  StepFaults& faults_;
  const bool faults_are_slow_;
  const size_t capacity_pages_;
  const StepFaults::Ring ring_;
  // What lifting each huge page's worth of the world costs. Nothing for one that was never used.
  std::vector<Duration> lift_costs_;
  std::vector<Block> blocks_;
  Protector protector_;

  uint32_t step_ = 0;
  bool is_on_ = false;
  bool replaces_marks_ = false;
  Duration last_by_marks_{};    // Added to the last step, while it is off.
  uint32_t crowded_steps_ = 0;  // In a row, with too many pages open.
  uint32_t steps_to_wait_ = 0;
  uint32_t next_wait_;

  // Shared with the alarm, which runs on the same thread.
  std::atomic<size_t> most_faults_ = 0;     // A step escapes at the first alarm after this many.
  std::atomic<size_t> new_pages_ = 0;       // Grown by and touched in this step, when last counted.
  std::atomic<Duration> cost_with_escape_;  // Zero in a step that has not escaped.
  std::atomic<uint64_t> escapes_ = 0;
};

}  // namespace tickrec::capture
