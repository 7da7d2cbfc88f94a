#include "recorder/disk/segment.hpp"

#include <algorithm>
#include <array>
#include <charconv>

#include "base/log.hpp"

namespace tickrec::recorder {
namespace {

constexpr uint64_t kBlockBytes = 4096;
constexpr uint64_t kDirectoryEntryBytes = 256;
// This much goes to the device at once, so that no sync has megabytes to write. Each request costs
// a virtual machine 80 microseconds, so they are no smaller.
constexpr uint32_t kEagerWritebackBytes = 512 * 1024;

constexpr std::array<std::string_view, kLanes> kLaneNames{
    "log", "checkpoints", "extras", "kept-objects", "pieces", "holds", "ledger", "kept-records"};

uint64_t table_bytes(size_t rows) { return kTableFrameBytes + rows * sizeof(TableRow); }

}  // namespace

Resident* Place::resident() const { return segment->slots_[slot]; }

void Resident::settle(const Place& place) {
  vacate();
  segment_ = place.segment.get();
  slot_ = place.slot;
  offset_ = place.offset;
  bytes_ = place.bytes;
  verified_ = false;
  segment_->occupy(slot_, this, bytes_);
}

void Resident::vacate() {
  if (placed()) std::exchange(segment_, nullptr)->occupy(slot_, nullptr, bytes_);
}

bool Resident::synced() const { return placed() && offset_ + bytes_ <= segment_->synced_; }

Place Resident::place() const { return {segment_->shared_from_this(), slot_, offset_, bytes_}; }

std::optional<Segment::Name> Segment::Name::parse(std::string_view file_name) {
  const size_t dot = file_name.find('.');
  const auto lane = std::ranges::find(kLaneNames, file_name.substr(dot + 1));
  if (lane == kLaneNames.end()) return std::nullopt;
  uint64_t id = 0;
  std::from_chars(file_name.begin(), file_name.end(), id, 16);
  const Name name{static_cast<Lane>(lane - kLaneNames.begin()), SegmentId{id}};
  return name.text() == file_name ? std::optional(name) : std::nullopt;
}

std::string Segment::Name::text() const {
  return fmt::format("{:016x}.{}", static_cast<uint64_t>(id),
                     kLaneNames[static_cast<size_t>(lane)]);
}

uint64_t Segment::worst_cost(uint64_t entry_bytes) {
  return entry_bytes + sizeof(TableRow) + kTableFrameBytes + kBlockBytes + kDirectoryEntryBytes;
}

Segment::Segment(Folder& folder, Name name)
    : folder_(folder), name_(name), flushed_(folder.host.loop), flusher_(folder.host.loop) {}

void Segment::create(uint64_t allocated_bytes) {
  file_ = folder_.host.disk.open(path(), os::Disk::IfMissing::kCreate);
  try {
    if (allocated_bytes > 0) file_->allocate(0, allocated_bytes);
  } catch (const Error&) {
    remove();
    throw;
  }
  allocated_ = allocated_bytes;
  recount();
  start_sync();
}

os::Task<> Segment::load(Visitor visit) {
  file_ = folder_.host.disk.open(path(), os::Disk::IfMissing::kFail);
  allocated_ = file_->size();
  name_synced_ = true;
  if (has_objects() && load_table(visit)) {
    closed_ = true;
    file_.reset();
  } else {
    co_await file_->sync();
    // After an earlier boot's failed sync, the cache shows bytes that the device never got.
    file_->forget_cached(0, allocated_);
    const Bytes bytes = co_await read_what_is_readable();
    load_entries(bytes, visit);
    if (lane() != Lane::kLedger || suspect_) close();
  }
  recount();
}

bool Segment::load_table(const Visitor& visit) {
  if (allocated_ < kTableFrameBytes) return false;
  const std::optional<Bytes> tail =
      read_unless_damaged(*file_, allocated_ - sizeof(TableLength), sizeof(TableLength));
  if (!tail) return false;
  const auto length = ByteReader(*tail).fixed<TableLength>();
  if (length > allocated_) return false;
  const uint32_t offset = allocated_ - length;
  const auto rows =
      decode_table(id(), offset, read_unless_damaged(*file_, offset, length).value_or(""));
  if (!rows) return false;

  size_ = synced_ = offset;
  for (const TableRow& row : *rows) {
    visit({EntryKind::kObject, add_slot(row.offset, row.bytes), row.id.view(), false});
  }
  return true;
}

os::Task<Bytes> Segment::read_what_is_readable() {
  if (std::optional<Bytes> whole = read_unless_damaged(*file_, 0, allocated_))
    co_return std::move(*whole);
  co_await folder_.health.probe();
  Bytes bytes;
  for (uint64_t offset = 0; offset < allocated_; offset += kBlockBytes) {
    bytes += read_unless_damaged(*file_, offset, kBlockBytes).value_or(Bytes(kBlockBytes, '\0'));
  }
  co_await folder_.health.probe();
  log::warning("part of a file cannot be read, and counts as damaged", "file", path().string());
  suspect_ = true;
  co_return bytes;
}

void Segment::load_entries(BytesView bytes, const Visitor& visit) {
  for (const Entry& entry : scan_entries(id(), bytes)) {
    if (has_objects() != (entry.kind == EntryKind::kObject)) continue;
    size_ = synced_ = entry.offset + entry.bytes();
    if (has_objects()) table_.push_back({id_of_object(entry.payload), entry.offset, entry.bytes()});
    visit({entry.kind, add_slot(entry.offset, entry.bytes()),
           has_objects() ? table_.back().id.view() : entry.payload, true});
  }
}

Place Segment::append(EntryKind kind, Parts parts) {
  TICKREC_ASSERT(!closed_ && has_objects() == (kind == EntryKind::kObject));
  const Bytes entry = encode_entry(id(), size_, kind, parts);
  try {
    file_->write(size_, entry);
  } catch (const Error&) {
    file_->truncate(std::max<uint64_t>(size_, allocated_));
    throw;
  }

  folder_.health.syncs().note_written(entry.size());
  Place place = add_slot(size_, entry.size());
  if (has_objects()) table_.push_back({id_of_object(entry), place.offset, place.bytes});
  size_ = place.end();
  if (const uint32_t from = std::max(synced_, written_back_);
      size_ - from >= kEagerWritebackBytes) {
    file_->start_writeback(from, size_ - from);
    written_back_ = size_;
  }
  recount();
  return place;
}

void Segment::close() {
  if (std::exchange(closed_, true)) return;
  start_sync();
  if (!flushing_) finish();
}

os::Task<bool> Segment::trim() {
  while (flushing_) co_await flushed_.wait();
  size_t entries = slots_.size();
  while (entries > 0 && slots_[entries - 1] == nullptr) --entries;
  const uint32_t end = entries > 0 ? slots_[entries - 1]->place().end() : 0;
  // A restart writes the table again.
  const uint64_t length = end + (has_objects() ? table_bytes(entries) : 0);
  if (!closed_ || failed_ || length + kBlockBytes + kDirectoryEntryBytes > disk_bytes_)
    co_return false;
  const std::shared_ptr<os::File> file = folder_.host.disk.open(path(), os::Disk::IfMissing::kFail);
  file->truncate(end);
  co_await file->sync();
  allocated_ = length;
  trimmed_ = true;
  recount();
  co_return true;
}

void Segment::remove() {
  TICKREC_ASSERT(live_bytes_ == 0);
  folder_.host.disk.remove(path());
  flusher_.cancel();
  file_.reset();
  closed_ = true;
  // Nothing lives here, so nothing is left to wait for.
  synced_ = size_;
  flushed_.notify();
}

void Segment::release_space() { folder_.used_bytes -= std::exchange(disk_bytes_, 0); }

void Segment::start_sync() {
  sync_wanted_ = size_;
  if (flushing_ || failed_ || !file_ || (name_synced_ && synced_ == size_)) return;
  flushing_ = true;
  flusher_.spawn(flush());
}

os::Task<> Segment::wait_synced(uint32_t end) {
  while (synced_ < end) {
    if (failed_) fail(Cause::kSystem, "the disk failed to sync {}; try again", path().string());
    if (sync_wanted_ < end) start_sync();
    co_await flushed_.wait();
  }
}

os::Task<> Segment::flush() {
  try {
    while (!name_synced_ || synced_ < sync_wanted_) {
      // Each round has its own, since a busy disk's syncs follow each other for good.
      const DiskHealth::Awaited awaited(folder_.health);
      if (!name_synced_) co_await folder_.host.disk.sync_folder(folder_.path);
      name_synced_ = true;
      if (synced_ >= sync_wanted_) break;
      const uint32_t written = size_;
      co_await folder_.health.syncs().sync(*file_);
      require_name();
      synced_ = written;
      flushed_.notify();
    }
    if (closed_) finish();
  } catch (const Error& error) {
    fail_sync(error);
  }
  flushing_ = false;
  flushed_.notify();
}

// The table follows the last sync, so finding one proves that all before it reached the disk.
void Segment::finish() {
  if (has_objects()) {
    try {
      const Bytes table = encode_table(id(), size_, table_);
      if (allocated_ > size_) file_->truncate(size_);
      allocated_ = size_ + table.size();
      file_->write(size_, table);
    } catch (const Error& error) {
      log::warning("a segment has no table, so a restart will scan it", "why", error.what());
    }
    table_ = {};
    table_.shrink_to_fit();
    recount();
  }
  file_.reset();
}

void Segment::require_name() const {
  if (file_->is_removed()) fail(Cause::kSystem, "{} was deleted", path().string());
}

void Segment::check_name() {
  if (!file_ || failed_ || flushing_) return;
  try {
    require_name();
  } catch (const Error& error) {
    fail_sync(error);
  }
}

void Segment::fail_sync(const Error& error) {
  log::error("a sync failed", "file", path().string(), "why", error.what());
  folder_.sync_failure = error.what();
  failed_ = suspect_ = closed_ = true;
  for (const Place& place : live_places()) {
    if (place.end() > synced_) note_damage(place);
  }
  flushed_.notify();
}

void Segment::note_damage(const Place& place) {
  if (place.resident() == nullptr) return;
  if (has_objects()) {
    place.resident()->vacate();
    ++folder_.lost_objects;
  } else {
    suspect_ = true;
  }
}

std::shared_ptr<os::File> Segment::file() const {
  return file_ ? file_ : folder_.host.disk.open_to_read(path());
}

std::vector<Place> Segment::live_places() const {
  std::vector<Place> places;
  for (const Resident* resident : slots_) {
    if (resident != nullptr) places.push_back(resident->place());
  }
  return places;
}

Place Segment::add_slot(uint32_t offset, uint32_t bytes) {
  slots_.push_back(nullptr);
  return {shared_from_this(), static_cast<uint32_t>(slots_.size() - 1), offset, bytes};
}

void Segment::occupy(uint32_t slot, Resident* resident, uint32_t bytes) {
  slots_[slot] = resident;
  const int64_t footprint = bytes + (has_objects() ? sizeof(TableRow) : 0);
  const int64_t change = resident != nullptr ? footprint : -footprint;
  live_bytes_ += change;
  folder_.live_bytes += change;
}

void Segment::recount() {
  const uint64_t table = has_objects() ? table_bytes(table_.size()) : 0;
  const uint64_t length = trimmed_ ? allocated_ : std::max(size_ + table, allocated_);
  release_space();
  disk_bytes_ = (length + kBlockBytes - 1) / kBlockBytes * kBlockBytes + kDirectoryEntryBytes;
  folder_.used_bytes += disk_bytes_;
}

}  // namespace tickrec::recorder
