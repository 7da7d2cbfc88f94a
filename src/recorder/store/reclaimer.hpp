#pragma once

#include <set>
#include <string>

#include "os/scope.hpp"
#include "recorder/store/eviction.hpp"
#include "recorder/store/holds.hpp"
#include "recorder/store/pager.hpp"

namespace tickrec::recorder {

// Keeps room on a full disk. It evicts history, which kills entries; compacts the segments that
// have the fewest left alive; and removes the empty ones.
class Reclaimer {
 public:
  enum class Writer : uint8_t { kStream, kHold };

  Reclaimer(os::Loop& loop, Volume& volume, History& history, const Holds& holds,
            const Catalogue& catalogue, Pager& pager, Changes& changes,
            std::function<uint64_t()> share_bytes);
  // As in RecorderOptions.
  void set_start_share(double part) { start_share_ = part; }
  void start() { tasks_.spawn(run()); }

  bool has_room(uint64_t bytes, Writer writer) const;
  bool must_evict_for(uint64_t bytes) const;
  // Ends when has_room(), or with false if there is nothing more to reclaim. Throws kDiskFull if
  // the disk is too slow or sick to tell.
  os::Task<bool> seek_room(uint64_t bytes, Writer writer);
  // The same, but it throws kDiskFull in both cases.
  os::Task<> make_room(uint64_t bytes, Writer writer);
  // Whether a base of `bytes` fits, once all that is worth less has been evicted. It `is_first` if
  // no other here leads to its step. Its objects still need make_room() as they come.
  bool admit_base(uint64_t bytes, bool is_first);
  // For an ended room's unsent history. It evicts only old history, and else throws kDiskFull.
  os::Task<> admit_backlog(uint64_t bytes);

  // What can be added before eviction starts. The little that it has just freed does not count.
  uint64_t spare_bytes() const;
  uint64_t evicted_bytes() const { return evicted_bytes_; }
  // Why streams are being refused; empty if they are not.
  std::string trouble() const;
  // As in protocol::Usage.
  bool is_tight() const;

 private:
  os::Task<> run();
  os::Task<bool> reclaim_some();
  bool evict_some();
  bool evict_down_to(uint64_t live_bytes, Tier last_tier);
  std::vector<std::shared_ptr<Segment>> empty_segments() const;
  os::Task<> page_in_victims();
  os::Task<bool> release_claims(size_t fewest_segments);
  std::shared_ptr<Segment> segment_to_compact();
  void find_sparse_shelved();
  os::Task<bool> compact(std::shared_ptr<Segment> segment);
  os::Task<bool> move_residents(std::shared_ptr<Segment> segment);
  [[noreturn]] void fail_for_room(uint64_t bytes) const;
  // In order, for as long as there is room. False if that is not all.
  os::Task<bool> move(std::vector<Place> places);

  os::Loop& loop_;
  Volume& volume_;
  History& history_;
  const Holds& holds_;
  const Catalogue& catalogue_;
  Pager& pager_;
  Changes& changes_;
  std::function<uint64_t()> share_bytes_;
  const Budget& budget_;                // The volume's capacity.
  std::set<SegmentId> stuck_;           // There was no room to compact them, since the last rest.
  uint64_t wanted_bytes_ = 0;           // The most that any waiting writer needs.
  uint64_t rests_ = 0;                  // How often it has found nothing more to do.
  std::optional<Order> awaited_order_;  // Eviction has come to sessions that are paged out.
  bool are_paged_starts_over_ = false;  // Their limit.
  Pager::Uses victims_;                 // Those that it last had paged in.
  std::vector<SegmentId> sparse_shelved_;
  os::Time next_search_ = os::Time::min();  // For those.
  double start_share_ = 1;
  uint64_t evicted_bytes_ = 0;
  os::Time refused_ = os::Time::min();
  os::Time tight_until_ = os::Time::min();
  os::Signal wanted_;
  os::Signal progressed_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
