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
    "log",    "checkpoints", "extras", "kept-objects", "tables",
    "pieces", "holds",       "ledger", "kept-records", "catalogue"};

constexpr std::string_view kShelved = ".shelved-";

uint64_t table_bytes(size_t rows) { return kTableFrameBytes + rows * sizeof(TableRow); }

}  // namespace

// Its slot may have been given to another entry since.
Resident* Place::resident() const {
  Resident* const resident = slot < segment->slots_.size() ? segment->slots_[slot] : nullptr;
  return resident != nullptr && resident->offset_ == offset ? resident : nullptr;
}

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

bool Resident::synced() const {
  return placed() && offset_ + bytes_ <= segment_->synced_ && !segment_->waking_;
}

void Resident::wake() const {
  if (placed() && segment_->is_shelved()) segment_->wake();
}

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

std::optional<Segment::Label> Segment::Label::parse(std::string_view file_name) {
  const size_t tag = file_name.find(kShelved);
  if (tag == std::string_view::npos) return std::nullopt;
  uint64_t id = 0;
  uint32_t bytes = 0;
  std::from_chars(file_name.begin(), file_name.end(), id, 16);
  std::from_chars(file_name.begin() + tag + kShelved.size(), file_name.end(), bytes);
  const Label label{SegmentId{id}, bytes};
  return label.text() == file_name ? std::optional(label) : std::nullopt;
}

std::string Segment::Label::text() const {
  return fmt::format("{:016x}{}{}", static_cast<uint64_t>(id), kShelved, bytes);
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

void Segment::load_shelved(const Label& label) {
  label_ = label;
  allocated_ = size_ = synced_ = label.bytes;
  name_synced_ = closed_ = has_known_length_ = true;
  slots_are_in_order_ = false;
  recount();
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

// A row may claim what is cut off. A restart then pages its session in, and finds it where it went.
os::Task<bool> Segment::trim() {
  if (!has_paged_bytes()) wake();
  while (flushing_) co_await flushed_.wait();
  if (!closed_ || failed_ || has_paged_bytes() || label_) co_return false;
  const std::vector<Place> places = live_places();
  const uint32_t end = places.empty() ? 0 : places.back().end();
  const std::shared_ptr<os::File> file = folder_.host.disk.open(path(), os::Disk::IfMissing::kFail);
  // A restart writes the table again.
  const uint64_t length = end + (has_objects() ? table_bytes(rows_before(*file, places)) : 0);
  if (length + kBlockBytes + kDirectoryEntryBytes > disk_bytes_) co_return false;
  file->truncate(end);
  size_ = synced_ = end;
  trimmed_ = true;
  co_await file->sync();
  allocated_ = length;
  has_known_length_ = true;
  recount();
  co_return true;
}

// At most, of the entries up to the last that lives.
size_t Segment::rows_before(os::File& file, const std::vector<Place>& live) {
  if (live.empty()) return 0;
  if (slots_are_in_order_) return live.back().slot + 1;
  if (entries_ > 0) return entries_;
  // It was shelved at boot.
  const Bytes tail =
      read_unless_damaged(file, allocated_ - sizeof(TableLength), sizeof(TableLength)).value_or("");
  const uint64_t stated =
      tail.size() == sizeof(TableLength) ? ByteReader(tail).fixed<TableLength>() : 0;
  entries_ = std::max<uint64_t>(stated < allocated_ ? stated / sizeof(TableRow) : 0, live.size());
  return entries_;
}

void Segment::remove() {
  TICKREC_ASSERT(live_bytes_ == 0 && !is_claimed());
  remove_label();
  folder_.host.disk.remove(path());
  flusher_.cancel();
  file_.reset();
  closed_ = true;
  // Nothing lives here, so nothing is left to wait for.
  synced_ = size_;
  waking_ = false;
  flushed_.notify();
}

void Segment::release_space() { folder_.used_bytes -= std::exchange(disk_bytes_, 0); }

void Segment::count_claim(int sign) {
  claims_ += sign;
  if (sign < 0) stir();
}

void Segment::count_paged_bytes(int64_t bytes, bool has_held) {
  if (has_held) paged_held_bytes_ += bytes;
  paged_bytes_ += bytes;
  live_bytes_ += bytes;
  folder_.live_bytes += bytes;
  stir();
}

void Segment::stir() {
  if (label_ && (live_bytes_ == 0 || suspect_ || waking_)) folder_.stirred.insert(id());
}

Place Segment::slot_for(uint32_t offset, uint32_t bytes) {
  slots_are_in_order_ = false;
  if (spare_slots_.empty()) {
    spare_slots_.push_back(slots_.size());
    slots_.push_back(nullptr);
  }
  const uint32_t slot = spare_slots_.back();
  spare_slots_.pop_back();
  return {shared_from_this(), slot, offset, bytes};
}

void Segment::reuse_slot(const Place& place) {
  if (place.slot >= slots_.size()) return;
  TICKREC_ASSERT(slots_[place.slot] == nullptr);
  spare_slots_.push_back(place.slot);
}

// The rows that took its residents' place are synced, so a power loss may keep the label or not.
void Segment::shelve() {
  if (label_ || residents_ > 0 || !has_paged_bytes() || !closed_ || file_ || flushing_ ||
      suspect_ || trimmed_)
    return;
  const Label label{id(), static_cast<uint32_t>(std::max<uint64_t>(allocated_, size_))};
  // If this fails the file may be there all the same, so a wake must remove it.
  label_ = label;
  recount();
  slots_are_in_order_ = false;
  std::vector<Resident*>().swap(slots_);
  std::vector<uint32_t>().swap(spare_slots_);
  folder_.host.disk.open(folder_.path / label.text(), os::Disk::IfMissing::kCreate);
}

void Segment::wake() {
  if (!is_shelved()) return;
  waking_ = flushing_ = true;
  stir();
  flusher_.spawn(unshelve());
}

os::Task<> Segment::unshelve() {
  try {
    const DiskHealth::Awaited awaited(folder_.health);
    remove_label();
    co_await folder_.host.disk.sync_folder(folder_.path);
    waking_ = false;
  } catch (const Error& error) {
    fail_sync(error);
  }
  flushing_ = false;
  flushed_.notify();
}

void Segment::remove_label() {
  if (label_) folder_.host.disk.remove(folder_.path / label_->text());
  label_.reset();
}

void Segment::distrust() {
  suspect_ = true;
  stir();
}

void Segment::start_sync() {
  sync_wanted_ = size_;
  if (flushing_ || failed_ || !file_ || (name_synced_ && synced_ == size_)) return;
  flushing_ = true;
  flusher_.spawn(flush());
}

os::Task<> Segment::wait_synced(uint32_t end) {
  while (synced_ < std::min(end, size_) || waking_) {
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
  if (!slots_are_in_order_) std::ranges::sort(places, {}, &Place::offset);
  return places;
}

Place Segment::add_slot(uint32_t offset, uint32_t bytes) {
  ++entries_;
  slots_.push_back(nullptr);
  return {shared_from_this(), static_cast<uint32_t>(slots_.size() - 1), offset, bytes};
}

void Segment::occupy(uint32_t slot, Resident* resident, uint32_t bytes) {
  slots_[slot] = resident;
  const int64_t footprint = bytes + (has_objects() ? sizeof(TableRow) : 0);
  const int64_t change = resident != nullptr ? footprint : -footprint;
  live_bytes_ += change;
  folder_.live_bytes += change;
  resident != nullptr ? ++residents_ : --residents_;
  if (!label_ || residents_ > 0) return;
  std::vector<Resident*>().swap(slots_);
  std::vector<uint32_t>().swap(spare_slots_);
  stir();
}

void Segment::recount() {
  const uint64_t table = has_objects() ? table_bytes(table_.size()) : 0;
  const uint64_t length = has_known_length_ ? allocated_ : std::max(size_ + table, allocated_);
  release_space();
  disk_bytes_ = (length + kBlockBytes - 1) / kBlockBytes * kBlockBytes +
                (label_ ? 2 : 1) * kDirectoryEntryBytes;
  folder_.used_bytes += disk_bytes_;
}

}  // namespace tickrec::recorder
