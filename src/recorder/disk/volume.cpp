#include "recorder/disk/volume.hpp"

#include "base/log.hpp"
#include "base/text.hpp"
#include "format/object.hpp"

namespace tickrec::recorder {
namespace {

// The folder itself, the identity file and the probe.
constexpr uint64_t kFixedBytes = 12 * limits::kKiB + 512;
constexpr uint64_t kBatchBytes = limits::kMiB;
constexpr const char* kSpareFileName = "spare";
constexpr int kShelvedAtOnce = 200;
// Then a write finds out whether the quota has been raised.
constexpr os::Duration kHiddenLimitMemory = std::chrono::minutes(1);

}  // namespace

Volume::Volume(os::Host& host, os::Path path, uint64_t budget_bytes)
    : health_(host, path),
      folder_{host, std::move(path), health_, kFixedBytes},
      budget_bytes_(budget_bytes),
      capacity_(budget_bytes) {}

os::Task<> Volume::load(Segment::Visitor visit) {
  co_await folder_.host.disk.sync_folder(folder_.path);
  const std::vector<std::string> file_names = folder_.host.disk.list(folder_.path);
  boost::unordered_flat_map<SegmentId, Segment::Label> labels;
  for (const std::string& file_name : file_names) {
    if (const auto label = Segment::Label::parse(file_name)) labels.emplace(label->id, *label);
  }
  for (const std::string& file_name : file_names) {
    const std::optional<Segment::Name> name = Segment::Name::parse(file_name);
    if (file_name == kSpareFileName) {
      spare_file_bytes_ = folder_.host.disk.open_to_read(folder_.path / file_name)->size();
      count_other_file(spare_file_bytes_);
    }
    if (!name) continue;
    const auto segment = std::make_shared<Segment>(folder_, *name);
    add(segment);
    if (const auto label = labels.find(name->id); label != labels.end() && segment->has_objects()) {
      segment->load_shelved(label->second);
      labels.erase(label);
      continue;
    }
    const os::Outcome<> loaded = co_await os::attempt(segment->load(visit));
    if (!loaded) {
      if (loaded.error().cause() != Cause::kDamaged) throw Error(loaded.error());
      co_await health_.probe();
      log::warning("a file cannot be opened, and is left out", "why", loaded.error().what());
      forget(name->id);
      continue;
    }
    if (!segment->closed()) ledger_.push_back(segment);
  }
  for (const auto& [id, label] : labels) folder_.host.disk.remove(folder_.path / label.text());
  std::ranges::stable_sort(ledger_, {}, &Segment::spare_bytes);
  while (ledger_.size() > 2) {
    ledger_.front()->close();
    ledger_.pop_front();
  }
  peak_used_bytes_ = used_bytes();
  measure_capacity();
  health_.start();
}

Place Volume::append(Lane lane, EntryKind kind, Parts parts, const char* purpose) {
  const uint32_t bytes = entry_bytes(parts);
  Segment& segment =
      lane == Lane::kLedger ? ledger_head(bytes) : head(lane, bytes, capacity_.for_data());
  return append_to(segment, kind, parts, purpose);
}

void Volume::write(Rewritable& record, Lane lane) {
  record.settle(append(lane, record.entry_kind(), {record.encode()}, "other"));
}

bool Volume::try_write(Rewritable& record, Lane lane) {
  try {
    write(record, lane);
    return true;
  } catch (const Error& error) {
    log::warning("could not write a record", "why", error.what());
    return false;
  }
}

Place Volume::copy(const Segment& from, EntryKind kind, BytesView payload) {
  const Lane lane = from.has_objects()                ? Lane::kKeptObjects
                    : from.lane() == Lane::kCatalogue ? Lane::kCatalogue
                                                      : Lane::kKeptRecords;
  Segment& to = head(lane, entry_bytes({payload}), limit_for_compaction());
  return append_to(to, kind, {payload}, "compaction");
}

// A folder that was filled under a larger budget can shrink only by compaction.
uint64_t Volume::limit_for_compaction() const {
  return used_bytes() > budget_bytes_ ? UINT64_MAX : budget_bytes_;
}

Place Volume::append_table(BytesView content, bool frees_room) {
  const uint64_t limit = frees_room ? limit_for_compaction() : capacity_.for_streams();
  const ObjectId id = format::object_id(content);
  Segment& to = head(Lane::kTables, entry_bytes({content, id.view()}), limit);
  return append_to(to, EntryKind::kObject, {content, id.view()}, "paging");
}

void Volume::write_row(Rewritable& record, bool frees_room) {
  const uint64_t limit = frees_room ? limit_for_compaction() : capacity_.for_streams();
  const Bytes payload = record.encode();
  Segment& to = head(Lane::kCatalogue, entry_bytes({payload}), limit);
  record.settle(append_to(to, record.entry_kind(), {payload}, "paging"));
}

void Volume::add(const std::shared_ptr<Segment>& segment) {
  segments_.emplace_hint(segments_.end(), segment->id(), segment);
  active_.emplace_hint(active_.end(), segment->id(), segment);
  by_id_.emplace(segment->id(), segment.get());
}

void Volume::forget(SegmentId id) {
  by_id_.erase(id);
  active_.erase(id);
  segments_.erase(id);
}

Segment* Volume::find(SegmentId id) const {
  const auto found = by_id_.find(id);
  return found == by_id_.end() ? nullptr : found->second;
}

void Volume::shelve_idle() {
  for (const SegmentId id : std::exchange(folder_.stirred, {})) {
    if (Segment* segment = find(id)) active_.emplace(id, segment->shared_from_this());
  }
  // A migration shelves a whole disk, and must not hold up the calls meanwhile.
  int labels_left = kShelvedAtOnce;
  for (auto next = active_.begin(); next != active_.end();) {
    Segment& segment = *next->second;
    if (!segment.is_shelved() && labels_left > 0 && used_bytes() <= capacity_.for_data()) {
      try {
        segment.shelve();
      } catch (const Error& error) {
        log::debug("could not shelve a segment", "why", error.what());
        labels_left = 0;
      }
      labels_left -= segment.is_shelved() ? 1 : 0;
    }
    const bool rests = segment.is_shelved() && segment.live_bytes() > 0 && !segment.suspect();
    next = rests ? active_.erase(next) : std::next(next);
  }
}

uint64_t Volume::room_for_compaction() {
  if (used_bytes() > budget_bytes_) return free_bytes();
  return std::min(free_bytes(), budget_bytes_ - used_bytes());
}

// A folder that is over its budget needs it most, at the moment when it has just got under.
os::Task<> Volume::keep_spare_file() {
  const uint64_t wanted_bytes = capacity_.spare_file_bytes();
  if (spare_file_bytes_ >= wanted_bytes) co_return;
  const uint64_t more_bytes = wanted_bytes - spare_file_bytes_;
  if (used_bytes() <= budget_bytes_ && !has_room_for_other_file(more_bytes)) co_return;
  try {
    const std::shared_ptr<os::File> file =
        folder_.host.disk.open(folder_.path / kSpareFileName, os::Disk::IfMissing::kCreate);
    file->allocate(0, wanted_bytes);
    count_other_file(more_bytes);
    spare_file_bytes_ = wanted_bytes;
    co_await file->sync();
  } catch (const Error& error) {
    log::debug("there is no spare space for compaction", "why", error.what());
  }
}

os::Task<bool> Volume::give_up_spare_file() {
  if (spare_file_bytes_ == 0) co_return false;
  folder_.host.disk.remove(folder_.path / kSpareFileName);
  co_await folder_.host.disk.sync_folder(folder_.path);
  uncount_other_file(std::exchange(spare_file_bytes_, 0));
  co_return true;
}

void Volume::reserve_for_ledger() {
  std::erase_if(ledger_, std::mem_fn(&Segment::closed));
  uint64_t spare_bytes = 0;
  for (const auto& segment : ledger_) spare_bytes += segment->spare_bytes();
  if (spare_bytes < capacity_.ledger_segment_bytes() / 2) add_ledger_segment();
}

bool Volume::has_room_for_other_file(uint64_t bytes) const {
  return used_bytes() + bytes <= capacity_.for_streams();
}

void Volume::count_other_file(uint64_t bytes) {
  folder_.used_bytes += bytes;
  folder_.live_bytes += bytes;
  peak_used_bytes_ = std::max(peak_used_bytes_, used_bytes());
}

void Volume::uncount_other_file(uint64_t bytes) {
  folder_.used_bytes -= bytes;
  folder_.live_bytes -= bytes;
}

os::Task<std::vector<std::optional<Bytes>>> Volume::read(std::vector<Place> places, Source source) {
  std::vector<std::optional<Bytes>> payloads = co_await read_entries(folder_, places, source);
  size_t damaged = 0;
  for (size_t i = 0; i < places.size(); ++i) {
    Resident* const resident = places[i].resident();
    if (resident == nullptr) continue;
    if (payloads[i]) {
      resident->set_verified();
    } else {
      places[i].segment->note_damage(places[i]);
      ++damaged;
    }
  }
  if (damaged > 0) log::warning("damage found", "in", folder_.path.string(), "entries", damaged);
  co_return payloads;
}

os::Task<> Volume::verify(std::vector<Place> places, Source source) {
  for (std::vector<Place>& batch : in_batches(std::move(places))) {
    co_await read(std::move(batch), source);
  }
}

os::Task<> Volume::sync(std::vector<Place> places) {
  for (const Place& place : places) place.segment->start_sync();
  for (const Place& place : places) co_await place.segment->wait_synced(place.end());
}

void Volume::start_sync() {
  for (const auto& segment : heads_) {
    if (segment) segment->start_sync();
  }
}

os::Task<> Volume::sync_all() {
  std::vector<Place> ends;
  for (const auto& [id, segment] : active_) ends.push_back({segment, 0, segment->size(), 0});
  return sync(std::move(ends));
}

void Volume::check_names() {
  for (const auto& segment : heads_) {
    if (segment) segment->check_name();
  }
  for (const auto& segment : ledger_) segment->check_name();
}

os::Task<> Volume::remove(std::vector<std::shared_ptr<Segment>> empty) {
  for (const auto& segment : empty) {
    segment->remove();
    forget(segment->id());
    removed_.push_back(segment);
  }
  if (!removed_.empty()) {
    const os::Outcome<> synced = co_await os::attempt(folder_.host.disk.sync_folder(folder_.path));
    if (!synced) {
      folder_.sync_failure = synced.error().what();
      throw Error(synced.error());
    }
  }
  for (const auto& segment : std::exchange(removed_, {})) segment->release_space();
  const auto has_failed = [](const auto& entry) { return entry.second->failed(); };
  if (!folder_.sync_failure.empty() && std::ranges::none_of(segments_, has_failed))
    folder_.sync_failure.clear();
}

std::string Volume::why_full() const {
  if (fails_to_sync()) {
    return fmt::format("the disk fails to sync ({}), so no space can be reclaimed; check the disk",
                       folder_.sync_failure);
  }
  if (capacity_.bytes() < budget_bytes_) {
    return fmt::format("the disk has room for only {} of the recorder's budget of {}; free some",
                       format_size(capacity_.bytes()), format_size(budget_bytes_));
  }
  return fmt::format(
      "marks and live sessions fill the recorder's budget of {}; raise it or add a recorder",
      format_size(budget_bytes_));
}

void Volume::measure_capacity() {
  capacity_ = Budget(std::min(budget_bytes_, used_bytes() + std::min(free_bytes(), budget_bytes_)));
}

uint64_t Volume::free_bytes() {
  const uint64_t claimed_bytes = folder_.host.disk.free_bytes(folder_.path);
  if (folder_.host.loop.now() >= hidden_limit_ends_) return claimed_bytes;
  return std::min(claimed_bytes, hidden_limit_bytes_ - std::min(hidden_limit_bytes_, used_bytes()));
}

void Volume::note_write_failure(const Error& error, uint64_t bytes) {
  if (error.cause() != Cause::kDiskFull) return;
  if (free_bytes() > Segment::worst_cost(bytes)) {
    hidden_limit_bytes_ = used_bytes();
    hidden_limit_ends_ = folder_.host.loop.now() + kHiddenLimitMemory;
  }
  measure_capacity();
}

void Volume::require_room(uint64_t bytes, uint64_t limit_bytes) const {
  if (used_bytes() + Segment::worst_cost(bytes) <= limit_bytes) return;
  fail(Cause::kDiskFull, "no room for {}: {}", format_size(bytes), why_full());
}

std::shared_ptr<Segment> Volume::create(Lane lane, uint64_t allocated_bytes) {
  auto segment =
      std::make_shared<Segment>(folder_, Segment::Name{lane, SegmentId{folder_.host.random()}});
  try {
    segment->create(allocated_bytes);
  } catch (const Error& error) {
    note_write_failure(error, allocated_bytes);  // As when there is no inode left.
    throw;
  }
  add(segment);
  return segment;
}

// An entry that is larger than a segment gets one to itself, and so never needs compaction.
Segment& Volume::head(Lane lane, uint32_t entry_bytes, uint64_t limit_bytes) {
  require_room(entry_bytes, limit_bytes);
  std::shared_ptr<Segment>& head = heads_[static_cast<size_t>(lane)];
  if (head && head->size() > 0 && head->size() + entry_bytes > capacity_.segment_bytes()) {
    head->close();
  }
  if (!head || head->closed()) head = create(lane, 0);
  return *head;
}

Segment& Volume::ledger_head(uint32_t entry_bytes) {
  TICKREC_ASSERT(entry_bytes <= capacity_.ledger_segment_bytes());
  while (!ledger_.empty() &&
         (ledger_.front()->closed() || ledger_.front()->spare_bytes() < entry_bytes)) {
    ledger_.front()->close();
    ledger_.pop_front();
  }
  if (ledger_.empty()) add_ledger_segment();
  return *ledger_.front();
}

// It may take a full disk's last bytes, or add to a folder that is over its budget: only a release
// can help either.
void Volume::add_ledger_segment() {
  const uint64_t bytes = capacity_.ledger_segment_bytes();
  if (used_bytes() <= budget_bytes_) require_room(bytes, Budget(budget_bytes_).for_ledger());
  ledger_.push_back(create(Lane::kLedger, bytes));
}

Place Volume::append_to(Segment& segment, EntryKind kind, Parts parts, const char* purpose) {
  Place place;
  try {
    place = segment.append(kind, parts);
  } catch (const Error& error) {
    note_write_failure(error, entry_bytes(parts));
    throw;
  }
  written_bytes_[purpose] += place.bytes + (segment.has_objects() ? sizeof(TableRow) : 0);
  peak_used_bytes_ = std::max(peak_used_bytes_, used_bytes());
  return place;
}

std::vector<std::vector<Place>> in_batches(std::vector<Place> places) {
  std::vector<std::vector<Place>> batches;
  uint64_t bytes = kBatchBytes;
  for (Place& place : places) {
    if (bytes >= kBatchBytes) {
      batches.emplace_back();
      bytes = 0;
    }
    bytes += place.bytes;
    batches.back().push_back(std::move(place));
  }
  return batches;
}

}  // namespace tickrec::recorder
