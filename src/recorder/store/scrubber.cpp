#include "recorder/store/scrubber.hpp"

#include "base/log.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

constexpr os::Duration kCalmTimePerByte = 250ns;   // 4 MB/s.
constexpr os::Duration kHurriedTimePerByte = 5ns;  // 200 MB/s.
// A large disk is read faster, so that rot lasts no longer there. On 500 GB that is 23 MB/s, which
// leaves most of a hard disk's time to marks. So does the most, at which 4 TB take 22 hours.
constexpr os::Duration kBriskTimePerByte = 20ns;  // 50 MB/s.
constexpr os::Duration kLongestPass = 6h;
constexpr int kSecondsBetweenPasses = 20;
constexpr uint64_t kMarkBytesPerHistoryByte = 4;
constexpr uint64_t kShortestStretchBytes = 32'000'000;  // Of history, between two reads of marks.
constexpr uint64_t kMostStretches = 100;
// After a restart, this much of what is held is read at once, and the rest in a hurry.
constexpr uint64_t kUnpacedBytes = 500'000'000;

using Part = Scrubber::Part;

std::vector<Place> places_in(Segment& segment, Part part) {
  std::vector<Place> places = segment.live_places();
  std::erase_if(places, [&](const Place& place) {
    const bool is_history =
        segment.has_objects() && static_cast<const StoredObject&>(*place.resident()).held_pins == 0;
    return is_history != (part == Part::kHistory);
  });
  return places;
}

}  // namespace

os::Duration calm_scrub_time_per_byte(uint64_t live_bytes) {
  const auto bytes = static_cast<int64_t>(std::max<uint64_t>(live_bytes, 1));
  return std::clamp(kLongestPass / bytes, kBriskTimePerByte, kCalmTimePerByte);
}

Scrubber::Scrubber(os::Loop& loop, Store& store, Identity& identity)
    : loop_(loop), store_(store), identity_(identity), checked_(loop), tasks_(loop) {
  tasks_.spawn(run());
}

os::Task<> Scrubber::first_check(os::Time deadline) {
  if (!holds_checked_) co_await checked_.wait_until(deadline);
}

os::Task<> Scrubber::run() {
  co_await os::attempt(check_holds());
  holds_checked_ = true;
  checked_.notify();
  for (;;) {
    for (int waited = 0; waited < kSecondsBetweenPasses && hurried_passes_ == 0; ++waited) {
      co_await os::sleep(loop_, 1s);
      hurry_if_damaged();
    }
    const os::Outcome<> pass = co_await os::attempt(make_pass());
    if (!pass) log::warning("the scrub was cut short", "why", pass.error().what());
    hurried_passes_ = pass ? std::max(hurried_passes_ - 1, 0) : 0;
  }
}

// In the order of the disk, which is many times faster than hold by hold.
os::Task<> Scrubber::check_holds() {
  const Volume::Segments segments = store_.volume.active_segments();
  uint64_t read_bytes = 0;
  for (const auto& [id, segment] : segments) {
    if (!segment->has_objects()) continue;
    std::vector<Place> places = segment->live_places();
    std::erase_if(places, [](const Place& place) {
      const auto& object = static_cast<const StoredObject&>(*place.resident());
      return object.verified() || object.held_pins == 0;
    });
    uint64_t bytes = 0;
    for (const Place& place : places) bytes += place.bytes;
    co_await store_.volume.verify(std::move(places));
    read_bytes += bytes;
    if (read_bytes > kUnpacedBytes && bytes > 0)
      co_await os::sleep(loop_, kHurriedTimePerByte * static_cast<int64_t>(bytes));
  }
  co_await store_.review();
}

// Starts with what marks hold, and comes back to that after each stretch of unmarked history.
os::Task<> Scrubber::make_pass() {
  co_await read_marks();
  const Volume::Segments segments = store_.volume.segments();
  for (const auto& [id, segment] : segments) {
    if (history_bytes_due_ == 0) co_await read_marks();
    const uint64_t bytes = co_await read(segment, Part::kHistory);
    history_bytes_due_ -= std::min(history_bytes_due_, bytes);
  }
  for (;;) {
    const uint64_t bytes = co_await store_.tombstones.archive.scrub();
    if (bytes == 0) break;
    co_await rest_after(bytes);
  }
  co_await identity_.save();
}

os::Task<> Scrubber::read_marks() {
  uint64_t bytes = 0;
  const Volume::Segments segments = store_.volume.segments();
  for (const auto& [id, segment] : segments) bytes += co_await read(segment, Part::kMarks);
  // To find what marks hold takes a walk over every object in memory.
  history_bytes_due_ = std::max({bytes / kMarkBytesPerHistoryByte, kShortestStretchBytes,
                                 store_.volume.live_bytes() / kMostStretches});
  if (hurried_passes_ > 0) history_bytes_due_ = UINT64_MAX;  // Or the hurry would last for hours.
}

// What is paged out is not known entry by entry, so all of its segment is read. If that has any
// damage, compaction pages its sessions in, and finds what they have lost.
os::Task<uint64_t> Scrubber::read(std::shared_ptr<Segment> segment, Part part) {
  if (!segment->has_paged_bytes()) co_return co_await read(places_in(*segment, part));
  if (segment->has_paged_holds() && part == Part::kHistory) co_return 0;
  if (!segment->has_paged_holds() && part == Part::kMarks)
    co_return co_await read(places_in(*segment, part));
  uint32_t offset = 0;
  while (offset < segment->size() && segment->has_paged_bytes() && !segment->suspect()) {
    const uint32_t first = offset;
    co_await store_.volume.health().insist([&] { return check(*segment, offset); });
    co_await rest_after(offset - first);
  }
  co_return offset;
}

os::Task<> Scrubber::check(Segment& segment, uint32_t& offset) {
  const std::optional<uint32_t> next = co_await store_.volume.check_entries(segment, offset);
  offset = next.value_or(offset);
  if (!next && segment.has_paged_bytes()) segment.distrust();
}

os::Task<uint64_t> Scrubber::read(std::vector<Place> places) {
  uint64_t all_bytes = 0;
  if (places.empty()) co_await os::yield(loop_);
  for (std::vector<Place>& batch : in_batches(std::move(places))) {
    uint64_t bytes = 0;
    for (const Place& place : batch) bytes += place.bytes;
    co_await verify(std::move(batch));
    co_await rest_after(bytes);
    all_bytes += bytes;
  }
  co_return all_bytes;
}

// What can be neither read nor given up as damaged makes the whole disk count as failing.
os::Task<> Scrubber::verify(std::vector<Place> batch) {
  return store_.volume.health().insist([this, batch = std::move(batch)] {
    return store_.volume.verify(batch, Volume::Source::kDevice);
  });
}

os::Task<> Scrubber::rest_after(uint64_t bytes) {
  scrubbed_bytes_ += bytes;
  hurry_if_damaged();
  const os::Duration pace = hurried_passes_ > 0
                                ? kHurriedTimePerByte
                                : calm_scrub_time_per_byte(store_.volume.live_bytes());
  co_await os::sleep(loop_, pace * static_cast<int64_t>(bytes));
}

void Scrubber::hurry_if_damaged() {
  const uint64_t losses = store_.volume.lost_objects();
  if (std::exchange(losses_seen_, losses) == losses) return;
  hurried_passes_ = 2;  // The rest of this one, and a whole one.
  history_bytes_due_ = 0;
}

}  // namespace tickrec::recorder
