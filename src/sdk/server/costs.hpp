#pragma once

#include <array>
#include <chrono>
#include <cstdint>

namespace tickrec::server {

// Counts times, each to within 3%, in a fixed amount of memory.
class Durations {
 public:
  void add(std::chrono::nanoseconds time);
  // A time that so many of a hundred did not pass. 0 if there are none.
  uint64_t percentile_us(uint64_t percent) const;
  std::chrono::nanoseconds total() const { return total_; }

 private:
  static constexpr int kBucketsToDouble = 24;

  std::array<uint64_t, size_t{32} * kBucketsToDouble> counts_{};
  uint64_t count_ = 0;
  uint64_t longest_us_ = 0;
  std::chrono::nanoseconds total_{};
};

// What it costs a server to run in steps, on one core. What recording adds to a step is apart.
struct Costs {
  Durations step_work;   // Processor time, with the background's and the recording's.
  Durations input_wait;  // From a packet's reaching this machine to the start of its step.
  Durations reply_wait;  // From a step's start until its packets have gone.
  std::chrono::nanoseconds played{};
  uint64_t late_steps = 0;  // Those that ended after the next was due.
};

}  // namespace tickrec::server
