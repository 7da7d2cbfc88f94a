#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "recorder/disk/budget.hpp"
#include "recorder/disk/entry_reader.hpp"

namespace tickrec::recorder {

// A small entry that can be written again from memory, without a read.
struct Rewritable : Resident {
  virtual ~Rewritable() = default;

  virtual EntryKind entry_kind() const = 0;
  virtual Bytes encode() const = 0;
};

// One whose payload is in memory as it is.
struct Record : Rewritable {
  Record(EntryKind kind, Bytes payload) : kind(kind), payload(std::move(payload)) {}

  EntryKind entry_kind() const override { return kind; }
  Bytes encode() const override { return payload; }

  EntryKind kind;
  Bytes payload;
};

// A data folder's segments. Every byte that is written passes here, and is refused with kDiskFull
// if it would not fit the budget. It knows nothing of what entries mean, and must outlive them.
class Volume {
 public:
  using Source = recorder::Source;
  using Segments = std::map<SegmentId, std::shared_ptr<Segment>>;

  Volume(os::Host& host, os::Path path, uint64_t budget_bytes);
  // Visits every entry on disk, live or not, in no useful order, but for those of shelved segments.
  os::Task<> load(Segment::Visitor visit);

  // `purpose` is what written_bytes() counts it under.
  Place append(Lane lane, EntryKind kind, Parts parts, const char* purpose);
  void write(Rewritable& record, Lane lane);
  // For a record that nothing promised depends on. A failure is only logged.
  bool try_write(Rewritable& record, Lane lane);
  // Writes an entry of `from` again, in space that is set aside for compaction.
  Place copy(const Segment& from, EntryKind kind, BytesView payload);
  // These two are for paging. They stop where streams do, unless the write `frees_room`.
  Place append_table(BytesView content, bool frees_room = false);
  void write_row(Rewritable& record, bool frees_room = false);
  // How much copy() is sure to have room for.
  uint64_t room_for_compaction();
  // Allocates the spare file if there is room to spare.
  os::Task<> keep_spare_file();
  // Makes its space free for compaction. False if it has none.
  os::Task<bool> give_up_spare_file();
  // Keeps disk space allocated for tombstones, so that others filling the disk cannot block them.
  void reserve_for_ledger();
  // For the folder's files that are no segments. They count as used, and as live.
  bool has_room_for_other_file(uint64_t bytes) const;
  void count_other_file(uint64_t bytes);
  void uncount_other_file(uint64_t bytes);

  // Each payload, or nothing where it is damaged. What lives there is marked as verified or lost.
  os::Task<std::vector<std::optional<Bytes>>> read(std::vector<Place> places,
                                                   Source source = Source::kCache);
  // As read(), in bounded memory.
  os::Task<> verify(std::vector<Place> places, Source source = Source::kCache);
  os::Task<std::optional<uint32_t>> check_entries(const Segment& segment, uint32_t offset) {
    return recorder::check_entries(folder_, segment, offset);
  }
  // Syncs their segments side by side. Throws kSystem.
  os::Task<> sync(std::vector<Place> places);
  void start_sync();
  os::Task<> sync_all();
  // Has those that are open check_name().
  void check_names();
  // Nothing may live in them.
  os::Task<> remove(std::vector<std::shared_ptr<Segment>> empty);

  // Shelves those that can be. Nothing may be about to settle in a closed one.
  void shelve_idle();

  const Segments& segments() const { return segments_; }
  // All but those that are shelved and need no care, as of the last shelve_idle().
  const Segments& active_segments() const { return active_; }
  // Null if it is not here.
  Segment* find(SegmentId id) const;
  void note_loss() { ++folder_.lost_objects; }
  uint64_t used_bytes() const { return folder_.used_bytes; }
  uint64_t peak_used_bytes() const { return peak_used_bytes_; }
  uint64_t live_bytes() const { return folder_.live_bytes; }
  uint64_t lost_objects() const { return folder_.lost_objects; }
  const std::map<std::string_view, uint64_t>& written_bytes() const { return written_bytes_; }
  uint64_t budget_bytes() const { return budget_bytes_; }
  // Of the budget, or of less if the disk does not have that much to give. Every size and limit
  // comes from this.
  const Budget& capacity() const { return capacity_; }
  void measure_capacity();
  DiskHealth& health() { return health_; }
  const DiskHealth& health() const { return health_; }
  bool fails_to_sync() const { return !folder_.sync_failure.empty(); }
  // For when a write finds no room.
  std::string why_full() const;

 private:
  void add(const std::shared_ptr<Segment>& segment);
  void forget(SegmentId id);
  uint64_t limit_for_compaction() const;
  uint64_t free_bytes();
  void note_write_failure(const Error& error, uint64_t bytes);
  void require_room(uint64_t bytes, uint64_t limit_bytes) const;
  std::shared_ptr<Segment> create(Lane lane, uint64_t allocated_bytes);
  Segment& head(Lane lane, uint32_t entry_bytes, uint64_t limit_bytes);
  Segment& ledger_head(uint32_t entry_bytes);
  void add_ledger_segment();
  Place append_to(Segment& segment, EntryKind kind, Parts parts, const char* purpose);

  DiskHealth health_;
  Folder folder_;
  uint64_t budget_bytes_;
  Budget capacity_;  // As last measured.
  // A disk that refused a write though it claims room, as under a quota, ends here for a while.
  uint64_t hidden_limit_bytes_ = 0;
  os::Time hidden_limit_ends_ = os::Time::min();
  uint64_t spare_file_bytes_ = 0;
  Segments segments_;
  Segments active_;
  boost::unordered_flat_map<SegmentId, Segment*> by_id_;
  std::array<std::shared_ptr<Segment>, kLanes> heads_;  // Where each lane but kLedger appends.
  std::deque<std::shared_ptr<Segment>> ledger_;         // Those with allocated space left.
  std::vector<std::shared_ptr<Segment>> removed_;       // A power loss could still bring them back.
  std::map<std::string_view, uint64_t> written_bytes_;
  uint64_t peak_used_bytes_ = 0;
};

// Splits `places`, in order, into batches of about a megabyte.
std::vector<std::vector<Place>> in_batches(std::vector<Place> places);

}  // namespace tickrec::recorder
