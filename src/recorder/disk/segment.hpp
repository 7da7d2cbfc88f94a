#pragma once

#include <functional>
#include <memory>
#include <optional>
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
  // Records.
  kPieces,
  kHolds,
  kLedger,
  kKeptRecords,
};
constexpr size_t kLanes = 8;

// What a volume shares with its segments, which keep the totals right.
struct Folder {
  os::Host& host;
  os::Path path;
  DiskHealth& health;
  uint64_t used_bytes = 0;    // Never less than the folder takes on disk.
  uint64_t live_bytes = 0;    // Of entries that have a Resident.
  uint64_t lost_objects = 0;  // To damage and failed syncs, since boot.
  std::string sync_failure;   // Why a sync failed, until the space that it cost is free again.
};

class Resident;
class Segment;

// Where an entry was written. It stays safe to use after the entry has died or moved.
struct Place {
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

  // Its bytes were written, or read back and found sound, since boot.
  bool verified() const { return placed() && verified_; }
  void set_verified() { verified_ = true; }

 private:
  Segment* segment_ = nullptr;
  uint32_t slot_ = 0;
  uint32_t offset_ = 0;
  uint32_t bytes_ = 0;
  bool verified_ = false;
};

// One append-only file of entries.
class Segment : public std::enable_shared_from_this<Segment> {
 public:
  struct Name {
    Lane lane;
    SegmentId id;

    // Nothing, for a file that is no segment.
    static std::optional<Name> parse(std::string_view file_name);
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

  Place append(EntryKind kind, Parts parts);
  // Nothing more is appended.
  void close();
  // Cuts a closed file off after its last live entry, which frees space without needing any. Its
  // table goes too, so a restart would scan it. False if there is nothing to gain.
  os::Task<bool> trim();
  // Deletes the file. The space counts as used until release_space().
  void remove();
  void release_space();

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
  void finish();
  void require_name() const;
  void fail_sync(const Error& error);

  Folder& folder_;
  Name name_;
  std::shared_ptr<os::File> file_;  // Only until it is closed and synced.
  std::vector<Resident*> slots_;    // One for each entry, in order; null for a dead one.
  std::vector<TableRow> table_;     // Until it is written.
  uint32_t size_ = 0;
  uint32_t synced_ = 0;
  uint32_t written_back_ = 0;  // The device has been asked to take all before this.
  uint32_t sync_wanted_ = 0;
  uint64_t allocated_ = 0;
  uint64_t disk_bytes_ = 0;
  uint64_t live_bytes_ = 0;
  bool name_synced_ = false;
  bool flushing_ = false;
  bool closed_ = false;
  bool trimmed_ = false;
  bool failed_ = false;
  bool suspect_ = false;
  os::Signal flushed_;
  os::Scope flusher_;
};

}  // namespace tickrec::recorder
