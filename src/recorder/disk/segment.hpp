#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "os/host.hpp"
#include "os/scope.hpp"
#include "recorder/disk/disk_health.hpp"
#include "recorder/disk/entry.hpp"

namespace tickrec::recorder {

// Entries that die together are written together, and a mark's sync never covers a checkpoint.
enum class Lane : uint8_t {
  // Objects.
  kLog,
  kCheckpoints,
  kExtras,
  kKeptObjects,  // Long-lived: they were compacted, or came only for a hold.
  kTables,       // Of sessions that are paged out.
  // Records.
  kPieces,
  kHolds,
  kLedger,
  kKeptRecords,
  kCatalogue,
};
constexpr size_t kLanes = 10;

// What a volume shares with its segments, which keep the totals right.
struct Folder {
  os::Host& host;
  os::Path path;
  DiskHealth& health;
  uint64_t used_bytes = 0;      // Never less than the folder takes on disk.
  uint64_t live_bytes = 0;      // Of entries that have a Resident, or are paged out.
  uint64_t lost_objects = 0;    // To damage and failed syncs, since boot.
  std::string sync_failure;     // Why a sync failed, until the space that it cost is free again.
  std::set<SegmentId> stirred;  // Shelved segments that may need to be looked after again.
};

class Resident;
class Segment;

// Where an entry was written. It stays safe to use after the entry has died or moved.
struct Place {
  static constexpr uint32_t kClaimed = UINT32_MAX;  // For `slot`: a row keeps it, and no Resident.

  std::shared_ptr<Segment> segment;
  uint32_t slot = 0;
  uint32_t offset = 0;
  uint32_t bytes = 0;

  uint32_t end() const { return offset + bytes; }
  // Null if the entry is dead.
  Resident* resident() const;
};

// Something in memory that keeps an entry on disk alive. The entry dies with it.
class Resident {
 public:
  Resident() = default;
  Resident(const Resident&) = delete;
  ~Resident() { vacate(); }

  void settle(const Place& place);
  void vacate();

  bool placed() const { return segment_ != nullptr; }
  bool synced() const;
  Place place() const;
  // For one that a record of its own now relies on: see Segment::wake().
  void wake() const;

  // Its bytes were written, or read back and found sound, since boot.
  bool verified() const { return placed() && verified_; }
  void set_verified() { verified_ = true; }

 private:
  friend struct Place;

  Segment* segment_ = nullptr;
  uint32_t slot_ = 0;
  uint32_t offset_ = 0;
  uint32_t bytes_ = 0;
  bool verified_ = false;
};

// One append-only file of entries.
//
// Rows of the catalogue *claim* the segments in which their sessions' objects lie, and a claimed
// segment is never removed. Once only claims keep it, it is *shelved*: a label then
// says so, and a restart does not open it.
class Segment : public std::enable_shared_from_this<Segment> {
 public:
  struct Name {
    Lane lane;
    SegmentId id;

    // Nothing, for a file that is no segment.
    static std::optional<Name> parse(std::string_view file_name);
    std::string text() const;
  };
  // An empty file, which says that a segment is shelved.
  struct Label {
    SegmentId id;
    uint32_t bytes;  // The length of the segment's file.

    static std::optional<Label> parse(std::string_view file_name);
    std::string text() const;
  };
  // An entry that load() found. An object comes with its id in place of its payload.
  struct Found {
    EntryKind kind;
    Place place;
    BytesView payload;
    bool verified;
  };
  using Visitor = std::function<void(const Found&)>;

  // The most that appending an entry can add to a folder, even if it takes a new segment.
  static uint64_t worst_cost(uint64_t entry_bytes);

  // Call create() or load() next.
  Segment(Folder& folder, Name name);
  void create(uint64_t allocated_bytes);
  // Syncs the file, so that all that is found is durable. A ledger segment stays open. What the
  // disk cannot read, though it works, is taken for damaged.
  os::Task<> load(Visitor visit);
  void load_shelved(const Label& label);

  Place append(EntryKind kind, Parts parts);
  // Nothing more is appended.
  void close();
  // Cuts a closed file off after its last live entry, which frees space without needing any. Its
  // table goes too, so a restart would scan it. False if there is nothing to gain, or any of it is
  // paged out.
  os::Task<bool> trim();
  // Deletes the file. The space counts as used until release_space().
  void remove();
  void release_space();

  // Each adds to a count, or takes from it. The bytes count as live.
  void count_claim(int sign);
  void count_paged_bytes(int64_t bytes, bool has_held);
  // For an object that is paged in. Settle it there at once.
  Place slot_for(uint32_t offset, uint32_t bytes);
  // For one that has just been paged out.
  void reuse_slot(const Place& place);
  // Does so if it can. Nothing may be about to settle here.
  void shelve();
  // Has a restart read it again. Until that is durable, nothing here counts as synced.
  void wake();

  // All that wait at one time share one sync.
  void start_sync();
  // Throws kSystem if a sync failed. The file is then never trusted with a write again.
  os::Task<> wait_synced(uint32_t end);
  // A file that is deleted while it is open counts as one whose sync failed. It stays open, so what
  // was synced can be moved out.
  void check_name();
  // Gives up an object that failed its checksum. A record is written again from memory.
  void note_damage(const Place& place);

  // For reading. Throws kNotFound if the file is gone.
  std::shared_ptr<os::File> file() const;
  std::vector<Place> live_places() const;

  SegmentId id() const { return name_.id; }
  Lane lane() const { return name_.lane; }
  bool has_objects() const { return name_.lane < Lane::kPieces; }
  bool closed() const { return closed_; }
  bool is_claimed() const { return claims_ > 0; }
  bool is_shelved() const { return label_.has_value() && !waking_; }
  // Whether some of its live entries have no Resident.
  bool has_paged_bytes() const { return paged_bytes_ > 0; }
  bool has_paged_holds() const { return paged_held_bytes_ > 0; }
  // It has damage, perhaps in entries that have no Resident.
  void distrust();
  // What lives here should move out.
  bool suspect() const { return suspect_; }
  bool failed() const { return failed_; }
  uint32_t size() const { return size_; }
  uint64_t spare_bytes() const { return allocated_ - std::min<uint64_t>(allocated_, size_); }
  uint64_t disk_bytes() const { return disk_bytes_; }
  uint64_t live_bytes() const { return live_bytes_; }

 private:
  friend class Resident;
  friend struct Place;

  os::Path path() const { return folder_.path / name_.text(); }
  Place add_slot(uint32_t offset, uint32_t bytes);
  void occupy(uint32_t slot, Resident* resident, uint32_t bytes);
  void recount();
  bool load_table(const Visitor& visit);
  os::Task<Bytes> read_what_is_readable();
  void load_entries(BytesView bytes, const Visitor& visit);
  os::Task<> flush();
  os::Task<> unshelve();
  size_t rows_before(os::File& file, const std::vector<Place>& live);
  void remove_label();
  void stir();
  void finish();
  void require_name() const;
  void fail_sync(const Error& error);

  Folder& folder_;
  Name name_;
  std::optional<Label> label_;
  std::shared_ptr<os::File> file_;  // Only until it is closed and synced.
  // One for each entry, in order, and null for a dead one. Those that are paged in come last.
  std::vector<Resident*> slots_;
  std::vector<uint32_t> spare_slots_;
  std::vector<TableRow> table_;  // Until it is written.
  uint32_t entries_ = 0;         // In the file. 0 if that is not known.
  uint32_t residents_ = 0;
  uint32_t claims_ = 0;
  uint32_t paged_bytes_ = 0;
  uint32_t paged_held_bytes_ = 0;  // With what else their sessions have here.
  uint32_t size_ = 0;
  uint32_t synced_ = 0;
  uint32_t written_back_ = 0;  // The device has been asked to take all before this.
  uint32_t sync_wanted_ = 0;
  uint64_t allocated_ = 0;
  uint64_t disk_bytes_ = 0;
  uint64_t live_bytes_ = 0;
  bool name_synced_ = false;
  bool waking_ = false;
  bool slots_are_in_order_ = true;
  bool flushing_ = false;
  bool closed_ = false;
  bool trimmed_ = false;
  bool has_known_length_ = false;  // It is `allocated_`, and its table is not in memory.
  bool failed_ = false;
  bool suspect_ = false;
  os::Signal flushed_;
  os::Scope flusher_;
};

}  // namespace tickrec::recorder
