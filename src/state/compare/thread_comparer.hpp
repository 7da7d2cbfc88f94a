#pragma once

#include "state/compare/frame_liveness.hpp"
#include "state/compare/number_changes.hpp"
#include "state/compare/walk.hpp"

namespace tickrec::types {

// Compares two servers' threads: what each waits for, and its stack. A stack's variables are
// compared by value, as globals are. Any other word of it counts only if the code will read it.
class ThreadComparer {
 public:
  // `earlier` may be null.
  ThreadComparer(Walk& walk, std::shared_ptr<NumberChanges> earlier);

  bool has_threads() const { return has_threads_; }
  // Before each comparison. Throws kDamaged.
  void begin_step();
  // In place of that and the comparison, if the first step needs none.
  void note_first_numbers();
  void expect_end() { is_last_step_ = true; }
  // The one Part of the form kThreads.
  void compare();
  // If set, a thread's long work has got further in one world, which may explain any difference.
  // It is a clause.
  const std::optional<std::string>& other_progress() const { return other_progress_; }

 private:
  struct Parked {
    ThreadEntry entry;
    std::vector<Frame> frames;
  };
  using Frames = Both<const std::vector<Frame>*>;

  void pair_renamed_locals();
  std::optional<bool> is_dropped_in(Side side, const std::string& local) const;
  std::optional<std::string> changed_lone_number();
  void note_if_written(Side side, const Local& local);
  void compare(Both<const Parked*> threads);
  void compare_settings(Both<uint64_t> threads);
  bool compare_places(Both<const Parked*> threads);
  void compare_frame(const Frames& frames, Both<size_t> index, bool is_interrupted);
  void compare_numbers_of(const Frames& frames, Both<size_t> index);
  void compare_blocks_of(const Frames& frames, Both<size_t> index);
  void compare_local(const Both<Local>& locals);
  Both<uint64_t> without_variables(uint64_t address, Both<uint64_t> values) const;
  void compare_temporary(const std::vector<Frame>& frames, size_t index, Both<uint64_t> at);
  bool may_lie_in_temporary(const std::vector<Frame>& frames, size_t index, uint64_t address);
  void compare_word(uint64_t address, Both<uint64_t> values);
  void compare_pointers_to_stacks(Both<uint64_t> values);
  bool is_same_place(Both<uint64_t> words);
  const Local* local_at(Side side, uint64_t address) const;
  std::string function_of(Side side, const Frame& frame) const;
  std::string describe(Side side, const Parked& thread) const;
  void note_other_progress();

  Walk& walk_;
  const bool has_threads_;
  std::optional<FrameLiveness> liveness_, patched_liveness_;
  Both<std::vector<Variable>> thread_fields_;
  Both<std::vector<Parked>> threads_;
  Both<std::vector<Local>> locals_;  // Those that both have.
  std::map<std::string, const Local*> patched_locals_;
  std::set<std::string> guessed_keys_;         // Of those that the patch seems to rename or retype.
  Both<std::vector<Variable>> lone_locals_;    // The other build has none that could be them.
  std::optional<std::string> unpaired_local_;  // It has several.
  Both<std::map<std::string, Bytes>> first_values_;  // By key, of those that the other build drops.
  std::optional<std::string> written_local_;         // One of those.
  std::string thread_name_;                          // Of the one that is being compared.
  size_t wait_digest_ = 0;  // The same. It changes whenever that thread has run.
  // By call and address: that digest, and both values, when a temporary there first differed.
  std::map<std::pair<uint64_t, uint64_t>, std::pair<size_t, Both<uint64_t>>> unequal_temporaries_;
  const std::shared_ptr<NumberChanges> numbers_;
  bool is_last_step_ = false;
  std::optional<std::string> other_progress_;
};

}  // namespace tickrec::types
