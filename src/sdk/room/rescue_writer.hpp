#pragma once

#include "base/fd.hpp"
#include "sdk/shared_memory/rescue_log.hpp"
#include "sdk/shared_memory/shared.hpp"

namespace tickrec::room {

// Copies steps, presses and the room's ending from shared memory to the rescue log, which outlives
// a kill of both the room and its uplink. It has a thread of its own, which Shared::rescue wakes,
// so the tick thread never touches a file (rule 5). A disk that is slow or full only makes it lag.
// One to a process.
class RescueWriter {
 public:
  // Call it after the uplink's hello. It does nothing if that has made no files. Otherwise
  // it writes the log's start and the first step before it returns.
  RescueWriter(shared_memory::Shared& shared, shared_memory::SessionStart start);
  ~RescueWriter();

 private:
  void run(const std::stop_token& stop);
  void look();
  void write_news();
  void write_out();
  void write_lag(bool lags);
  bool has_room(uint64_t bytes, uint64_t spare_bytes) const;
  void add_step(shared_memory::StepReader::Peeked& step, bool is_final);
  void clear();
  void begin_other_file();
  void add_steps();
  void add_presses_and_state();

  shared_memory::Shared& shared_;
  shared_memory::Rescue& rescue_;
  shared_memory::SessionStart start_;
  std::array<Fd, 2> files_;  // The first is being written.
  uint64_t file_bytes_ = 0;
  uint64_t other_file_until_ = 0;  // Its steps lie before this place in the ring.
  Bytes unwritten_;
  shared_memory::StepReader steps_;
  // The step last looked at unfinished: its bytes, whether it was dropped, and has_failed_.
  std::optional<std::tuple<Step, size_t, bool, bool>> running_;
  std::optional<shared_memory::RescueState> state_;  // As this file has it.
  uint64_t states_ = 0;
  uint64_t records_ = 0;  // Of steps.
  uint64_t lag_records_ = 0;
  bool lags_ = false;
  bool lacks_running_step_ = false;  // For want of room.
  bool has_failed_ = false;
  capture::Clock::time_point stats_due_;
  capture::Clock::time_point next_try_;
  std::jthread thread_;
};

}  // namespace tickrec::room
