#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "sdk/capture/bounded_tracker.hpp"
#include "sdk/capture/guard.hpp"

namespace tickrec::capture {

// What a step was like, as far as the choice between marks and a WorkingSet goes.
struct StepTimes {
  Duration by_marks{};  // What they added.
  // If it left its marks only for being long, how long it had been by then. Otherwise zero.
  Duration outlasted_marks_at{};
  Duration game{};
  bool is_rough = false;  // Too few looks stand behind `by_marks` to leave the marks for it.
};

// Stands in for write marks in a room whose steps are long, and write much the same pages each
// time. Those pages are left open and hashed after every step. The rest are protected, and show a
// write by a page fault. Marks cost in proportion to a step's length, and this does not.
//
// While there is idle time, its cost to a step is bounded by construction: no more is protected
// than can be lifted in kMostLift, and a step with more faults than fit beside that escapes, as in
// BoundedTracker. What it cannot protect is hashed between steps. After an escape, the room keeps
// to its marks for a while.
class WorkingSet {
 public:
  static constexpr Duration kMostLift = std::chrono::microseconds(700);

  // It uses the means of `idle`, which must stand by for as long as this lives.
  WorkingSet(const Memory& memory, BoundedTracker& idle);
  ~WorkingSet();

  // Whether the next step needs no marks. It changes only in collect().
  bool replaces_marks() const { return replaces_marks_; }
  uint64_t escapes() const { return escapes_; }
  // The price of the lift, were the next step to escape.
  Duration lift_time() const { return guard_.lift_time(); }

  void begin_step();
  // Returns what page faults cost during the step.
  Duration end_step();
  // If the step had no marks, this makes stale each page that it may have written. Either way, it
  // prepares for the next. Call it before PageHashes::next_step().
  void collect(PageHashes& hashes, const StepTimes& times, bool has_idle_time, Deadline deadline);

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

  // ---- When it is on ----
  bool is_worth_starting(const PageHashes& hashes, const StepTimes& times, Duration most_lift);
  bool has_steady_writes(const PageHashes& hashes, Duration by_marks) const;
  void start(const PageHashes& hashes);
  bool is_worth_keeping(const StepTimes& times, size_t open_pages, Duration most_lift);
  void give_up();

  // ---- What it protects ----
  // Takes in the world's growth. Returns false if it cannot.
  bool cover(const PageHashes& hashes);
  // Fills in each Block::open, and returns how many would be open if all were guarded.
  size_t list_open_pages();
  void fit_guard(bool has_idle_time, Duration most_lift);
  void time_a_lift();
  void drop(size_t region);
  void lift_all() const;
  PageSet pages_to_protect(size_t index, PageSet changed);
  // Returns how many open pages that would protect.
  size_t plan_to_protect(const PageHashes& hashes);

  // ---- In a step ----
  // The step's page faults so far, less those that it is known to have had unrecorded too.
  size_t added_faults() const;
  void on_alarm();
  void escape();

  WriteTracker& tracker_;
  StepFaults& faults_;
  const bool faults_are_slow_;
  const size_t capacity_pages_;
  const StepFaults::Ring ring_;
  Guard guard_;
  std::vector<Block> blocks_;
  std::vector<uint16_t> busy_pages_;  // For each region, how many are regular.
  std::vector<uint16_t> open_pages_;
  Protector protector_;

  bool is_on_ = false;
  bool replaces_marks_ = false;
  uint32_t steps_on_ = 0;
  size_t next_timed_ = 0;       // A region.
  uint32_t crowded_steps_ = 0;  // In a row, with too many pages open.
  Duration long_step_{};        // Marks would do for a shorter one.
  uint32_t short_steps_ = 0;    // In a row, by that measure.
  // These four are for while it is off.
  Duration last_by_marks_{};
  uint32_t escape_debt_ = 0;
  uint32_t steps_to_wait_ = 0;
  uint32_t next_wait_;

  // Shared with the alarm, which runs on the same thread.
  std::atomic<size_t> most_faults_ = 0;     // A step escapes at the first alarm after this many.
  std::atomic<size_t> new_pages_ = 0;       // Grown by and touched in this step, when last counted.
  std::atomic<Duration> cost_with_escape_;  // Zero in a step that has not escaped.
  std::atomic<uint64_t> escapes_ = 0;
};

}  // namespace tickrec::capture
