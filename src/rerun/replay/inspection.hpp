#pragma once

#include "base/json.hpp"
#include "base/step_record.hpp"
#include "base/step_set.hpp"
#include "state/types/value.hpp"

// Reading a re-run's hidden state by name.
namespace tickrec::rerun {

// One step of a Replay or a Timeline.
struct Sight {
  types::WorldView world;
  const StepRecord& record;
  std::optional<BytesView> messages;       // Not known of a step that was restored and not played.
  const StepRecord* unfinished = nullptr;  // The next step, if the room died in it.
  bool is_patched = false;                 // Then the live room's hash does not vouch for it.

  // Throws kInvalid for a path that no step could have, and kNotFound if this step lacks it.
  types::Value value(std::string_view path) const;
  // The value, and the step's actions and messages. It counts the last messages instead of listing
  // them, if its text would be longer than `most_bytes`.
  Json json(std::string_view path, uint64_t most_values, uint64_t most_bytes = UINT64_MAX) const;
};

// Notices when any part of one value changes from a step to the next.
class Follower {
 public:
  explicit Follower(std::string path, bool is_patched = false)
      : path_(std::move(path)), is_patched_(is_patched) {}

  // True for the first world too.
  bool has_changed(const types::WorldView& world, const StepRecord& record);
  // Absent while the world has no such element.
  const std::optional<types::Value>& value() const { return value_; }
  Json json(const StepRecord& record) const;
  // The steps so far that the live room left unhashed, in which a change may be wrong or missing.
  const StepSet& unverified() const { return unverified_; }

 private:
  std::string path_;
  bool is_patched_;
  std::optional<types::Value> value_;
  std::optional<uint64_t> digest_;
  StepSet unverified_;
};

}  // namespace tickrec::rerun
