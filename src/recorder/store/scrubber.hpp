#pragma once

#include "os/scope.hpp"
#include "recorder/disk/identity.hpp"
#include "recorder/store/store.hpp"

namespace tickrec::recorder {

os::Duration calm_scrub_time_per_byte(uint64_t live_bytes);

// Reads everything back from the device, round and round, so that rot is found while other copies
// are still good. What marks hold is read first, and most often. It hurries after a restart, and
// after any damage, which seldom comes alone.
class Scrubber {
 public:
  // The first is what marks hold, and all records, which are small.
  enum class Part : uint8_t { kMarks, kHistory };

  Scrubber(os::Loop& loop, Store& store, Identity& identity);

  // Ends when all that is held in memory has been read since boot, or at the deadline.
  os::Task<> first_check(os::Time deadline);
  uint64_t scrubbed_bytes() const { return scrubbed_bytes_; }

 private:
  os::Task<> run();
  os::Task<> check_holds();
  os::Task<> make_pass();
  os::Task<> read_marks();
  os::Task<uint64_t> read(std::shared_ptr<Segment> segment, Part part);
  // Moves `offset` past what it has found sound.
  os::Task<> check(Segment& segment, uint32_t& offset);
  os::Task<uint64_t> read(std::vector<Place> places);
  os::Task<> verify(std::vector<Place> batch);
  os::Task<> rest_after(uint64_t bytes);
  void hurry_if_damaged();

  os::Loop& loop_;
  Store& store_;
  Identity& identity_;
  bool holds_checked_ = false;
  uint64_t losses_seen_ = 0;
  int hurried_passes_ = 0;
  uint64_t history_bytes_due_ = 0;  // Before marks are read again.
  uint64_t scrubbed_bytes_ = 0;
  os::Signal checked_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
