#pragma once

#include <map>
#include <vector>

#include "sdk/shared_memory/messages.hpp"

// What a room has told its uplink, as it is kept on the disk in case both are killed.
// docs/formats/rescue.md has the layout.
namespace tickrec::shared_memory {

// The endings of the log's two files, which a room fills in turn. The room and its uplink each keep
// a shared flock on the second for as long as they live.
inline constexpr std::array<std::string_view, 2> kRescueLogEndings{".rescue", ".rescue-2"};

// What is true of the room if it is killed now.
struct RescueState {
  RoomState ending;               // Without its step.
  std::vector<uint64_t> waiting;  // The PressTable::key() of each press that has no answer.

  // Whether the room has said how it failed. One that is only killed says nothing.
  bool tells_of_failure() const;
  bool operator==(const RescueState&) const = default;
};

// Each adds to the bytes of a file, which must begin with the start.
void append_rescue_start(Bytes& file, const SessionStart& start);
// A step may be added again once more is known of it. One that `is_dropped` counts as a gap.
// Of a running step's records, the one with the highest `number` is the latest.
void append_rescue_step(Bytes& file, const StepRecord& record, bool is_final, bool is_dropped,
                        uint64_t number = 0);
void append_rescue_press(Bytes& file, const Press& press);
// The one with the highest `number` counts.
void append_rescue_state(Bytes& file, uint64_t number, const RescueState& state,
                         const RoomStats& stats);
// Says that the log has all that the room had read when it was in the state of this `number`.
void append_rescue_end(Bytes& file, uint64_t number);
// Says whether the writer is busy with so much of the room's log that it would be late to tell of a
// crash. The one with the highest `number` counts.
void append_rescue_lag(Bytes& file, uint64_t number, bool lags);

// What the two files say together.
class RescueLog {
 public:
  // Takes a file's records up to the first that is cut short or damaged. Throws kInvalid if it is
  // of another version.
  void read(BytesView file);

  // Whether there is a start and a state. If not, the rest means nothing.
  bool is_whole() const { return has_start_ && state_number_ > 0; }
  const SessionStart& start() const { return start_; }
  RoomState ending() const;
  RoomStats stats() const;
  // As RoomFeed::read_steps() gives them after a room's end. The step in which it failed is noted
  // as cut short, unless the log says that it has all of that. So is a last step while the log
  // lags.
  std::vector<StepRecord> take_steps();
  std::vector<Press> waiting_presses() const;

 private:
  struct Version {
    StepRecord record;
    bool is_final = false;
    bool is_dropped = false;
    uint64_t number = 0;
  };

  void take_record(BytesView content);
  void take_step(ByteReader& in);
  void take_state(ByteReader& in);

  bool has_start_ = false;
  SessionStart start_;
  uint64_t state_number_ = 0;
  uint64_t ended_state_number_ = 0;
  std::pair<uint64_t, bool> lag_;  // The latest, after its number.
  RescueState state_;
  RoomStats stats_;
  Step newest_;
  std::map<Step, Version> steps_;
  std::map<uint64_t, Press> presses_;
};

}  // namespace tickrec::shared_memory
