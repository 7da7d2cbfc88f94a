#include "recorder/volume.hpp"

#include "base/log.hpp"
#include "base/text.hpp"
#include "os/offload.hpp"

namespace tickrec::recorder {
namespace {

constexpr uint64_t kFixedBytes = 12 * limits::kKiB;  // The folder itself, and the identity file.
constexpr uint64_t kBatchBytes = limits::kMiB;

// All that another thread needs to read one entry.
struct Reading {
  std::shared_ptr<os::File> file;  // Null if it is gone.
  SegmentId segment;
  uint32_t offset;
  uint32_t bytes;

  std::optional<Bytes> payload() const {
    if (!file) return std::nullopt;
    try {
      Bytes entry = file->read(offset, bytes);
      if (!decode_entry(segment, offset, entry)) return std::nullopt;
      entry.erase(0, kEntryHeaderBytes);
      return entry;
    } catch (const Error&) {
      return std::nullopt;
    }
  }
};

std::shared_ptr<os::File> open_unless_gone(const Segment& segment) {
  try {
    return segment.file();
  } catch (const Error& error) {
    if (error.cause() != Cause::kNotFound) throw;
    return nullptr;
  }
}

std::vector<Reading> plan_readings(const std::vector<Place>& places) {
  std::map<SegmentId, std::shared_ptr<os::File>> files;
  std::vector<Reading> readings;
  for (const Place& place : places) {
    const auto [file, is_new] = files.try_emplace(place.segment->id());
    if (is_new) file->second = open_unless_gone(*place.segment);
    readings.push_back({file->second, file->first, place.offset, place.bytes});
  }
  return readings;
}

std::vector<std::optional<Bytes>> read_all(const std::vector<Reading>& readings,
                                           Volume::Source source) {
  std::vector<std::optional<Bytes>> payloads;
  for (const Reading& reading : readings) {
    if (source == Volume::Source::kDevice && reading.file) {
      reading.file->forget_cached(reading.offset, reading.bytes);
    }
    payloads.push_back(reading.payload());
  }
  return payloads;
}

}  // namespace

Volume::Volume(os::Host& host, os::Path path, uint64_t budget_bytes)
    : folder_{host, std::move(path), kFixedBytes},
      budget_bytes_(budget_bytes),
      capacity_bytes_(budget_bytes),
      budget_(budget_bytes) {}

os::Task<> Volume::load(Segment::Visitor visit) {
  co_await folder_.host.disk.sync_folder(folder_.path);
  for (const std::string& file_name : folder_.host.disk.list(folder_.path)) {
    const std::optional<Segment::Name> name = Segment::Name::parse(file_name);
    if (!name) continue;
    const auto segment = std::make_shared<Segment>(folder_, *name);
    segments_.emplace(name->id, segment);
    co_await segment->load(visit);
    if (!segment->closed()) ledger_.push_back(segment);
  }
  std::ranges::stable_sort(ledger_, {}, &Segment::spare_bytes);
  while (ledger_.size() > 2) {
    ledger_.front()->close();
    ledger_.pop_front();
  }
  peak_used_bytes_ = used_bytes();
}

Place Volume::append(Lane lane, EntryKind kind, Parts parts, const char* purpose) {
  const uint32_t bytes = entry_bytes(parts);
  Segment& segment =
      lane == Lane::kLedger ? ledger_head(bytes) : head(lane, bytes, budget_.for_data());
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
  // A folder that was filled under a larger budget can shrink only by compaction.
  const uint64_t limit = used_bytes() > budget_bytes_ ? UINT64_MAX : budget_.for_compaction();
  const Lane lane = from.has_objects() ? Lane::kKeptObjects : Lane::kKeptRecords;
  return append_to(head(lane, entry_bytes({payload}), limit), kind, {payload}, "compaction");
}

void Volume::reserve_for_ledger() {
  std::erase_if(ledger_, std::mem_fn(&Segment::closed));
  uint64_t spare_bytes = 0;
  for (const auto& segment : ledger_) spare_bytes += segment->spare_bytes();
  if (spare_bytes < budget_.ledger_segment_bytes() / 2) add_ledger_segment();
}

bool Volume::has_room_for_other_file(uint64_t bytes) const {
  return used_bytes() + bytes <= budget_.for_streams();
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
  auto work = [readings = plan_readings(places), source] { return read_all(readings, source); };
  std::vector<std::optional<Bytes>> payloads =
      co_await os::offload(folder_.host.loop, std::move(work));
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
  for (const auto& [id, segment] : segments_) ends.push_back({segment, 0, segment->size(), 0});
  return sync(std::move(ends));
}

os::Task<> Volume::remove(std::vector<std::shared_ptr<Segment>> empty) {
  for (const auto& segment : empty) {
    segment->remove();
    segments_.erase(segment->id());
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
  if (!folder_.sync_failure.empty()) {
    return fmt::format("the disk fails to sync ({}), so no space can be reclaimed; check the disk",
                       folder_.sync_failure);
  }
  if (capacity_bytes_ < budget_bytes_) {
    return fmt::format("the disk has room for only {} of the recorder's budget of {}; free some",
                       format_size(capacity_bytes_), format_size(budget_bytes_));
  }
  return fmt::format(
      "marks and live sessions fill the recorder's budget of {}; raise it or add a recorder",
      format_size(budget_bytes_));
}

uint64_t Volume::measure_capacity() {
  const uint64_t free_bytes = folder_.host.disk.free_bytes(folder_.path);
  capacity_bytes_ = std::min(budget_bytes_, used_bytes() + std::min(free_bytes, budget_bytes_));
  return capacity_bytes_;
}

void Volume::require_room(uint64_t bytes, uint64_t limit_bytes) const {
  if (used_bytes() + Segment::worst_cost(bytes) <= limit_bytes) return;
  fail(Cause::kDiskFull, "no room for {}: {}", format_size(bytes), why_full());
}

std::shared_ptr<Segment> Volume::create(Lane lane, uint64_t allocated_bytes) {
  auto segment =
      std::make_shared<Segment>(folder_, Segment::Name{lane, SegmentId{folder_.host.random()}});
  segment->create(allocated_bytes);
  segments_.emplace(segment->id(), segment);
  return segment;
}

// An entry that is larger than a segment gets one to itself, and so never needs compaction.
Segment& Volume::head(Lane lane, uint32_t entry_bytes, uint64_t limit_bytes) {
  require_room(entry_bytes, limit_bytes);
  std::shared_ptr<Segment>& head = heads_[static_cast<size_t>(lane)];
  if (head && head->size() > 0 && head->size() + entry_bytes > budget_.segment_bytes()) {
    head->close();
  }
  if (!head || head->closed()) head = create(lane, 0);
  return *head;
}

Segment& Volume::ledger_head(uint32_t entry_bytes) {
  TICKREC_ASSERT(entry_bytes <= budget_.ledger_segment_bytes());
  while (!ledger_.empty() &&
         (ledger_.front()->closed() || ledger_.front()->spare_bytes() < entry_bytes)) {
    ledger_.front()->close();
    ledger_.pop_front();
  }
  if (ledger_.empty()) add_ledger_segment();
  return *ledger_.front();
}

void Volume::add_ledger_segment() {
  require_room(budget_.ledger_segment_bytes(), budget_.for_ledger());
  ledger_.push_back(create(Lane::kLedger, budget_.ledger_segment_bytes()));
}

Place Volume::append_to(Segment& segment, EntryKind kind, Parts parts, const char* purpose) {
  Place place = segment.append(kind, parts);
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
