#pragma once

#include <map>

#include "uplink/mark_job.hpp"
#include "uplink/press_rates.hpp"

namespace tickrec::uplink {

// Starts a job for each press, crash and hang, and for each mark that the last uplink left
// unfinished.
class Marker {
 public:
  explicit Marker(MarkContext& context);

  // Call it after the log has been read.
  void poll(const shared_memory::RoomState& state);

  bool idle() const { return jobs_.empty(); }
  bool all_answered() const;
  bool is_awaited() const;
  Wants wants() const;

 private:
  void press(const shared_memory::Press& press);
  void mark_failure(const shared_memory::RoomState& state);
  SpooledMark record_for(const Bytes& salt, Step step, uint64_t lead_steps) const;
  void start(SpooledMark record);
  os::Task<> run(MarkId id);

  MarkContext& context_;
  LiveSession& session_;
  std::map<MarkId, MarkJob> jobs_;
  PressRates press_rates_;
  os::Scope tasks_;
};

}  // namespace tickrec::uplink
