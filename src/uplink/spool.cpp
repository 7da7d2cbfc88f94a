#include "uplink/spool.hpp"

#include <algorithm>
#include <array>
#include <limits>
#include <utility>

namespace tickrec::uplink {
namespace {

constexpr uint64_t kEndless = std::numeric_limits<uint64_t>::max();
constexpr uint64_t kPageBytes = 4096;
constexpr std::string_view kChangesKey = "changes";

// It never crosses a page, so a kill cannot tear its write.
struct Slot {
  enum class State : uint8_t { kNeverUsed = 0, kLive = 1, kFree = 2 };

  State state = State::kFree;
  uint8_t key_bytes = 0;
  std::array<char, Spool::kMaxKeyBytes> key{};
  uint64_t offset = 0;
  uint64_t size = 0;
};
static_assert(sizeof(Slot) == 64);

void write_slot(os::File& file, uint32_t index, const Slot& slot) {
  Bytes bytes;
  ByteWriter(bytes).fixed(slot);
  file.write(index * sizeof(Slot), bytes);
}

void add_change(Bytes& changes, BytesView key, std::optional<BytesView> value) {
  ByteWriter out(changes);
  out.sized(key);
  out.fixed<uint8_t>(value ? 1 : 0);
  out.sized(value.value_or(""));
}

}  // namespace

Spool::Spool(std::shared_ptr<os::File> file, uint32_t slots, FreeSpace free_space)
    : file_(std::move(file)), slots_(slots), free_space_(free_space) {
  load_table();
  find_gaps();
  finish_changes();
}

void Spool::load_table() {
  const uint64_t file_bytes = file_->size();
  for (; slots_used_ < slots_; ++slots_used_) {
    const Bytes bytes = file_->read(slots_used_ * sizeof(Slot), sizeof(Slot));
    if (bytes.size() < sizeof(Slot)) return;
    const auto slot = ByteReader(bytes).fixed<Slot>();
    if (slot.state == Slot::State::kNeverUsed) return;
    if (slot.state == Slot::State::kFree) {
      free_slots_.insert(slots_used_);
    } else {
      if (slot.key_bytes > kMaxKeyBytes || slot.size > file_bytes)
        fail(Cause::kDamaged, "the table of a spool is damaged");
      places_[Bytes(slot.key.data(), slot.key_bytes)] = {slots_used_, {slot.offset, slot.size}};
    }
  }
}

// Whatever no slot points at is free, which takes back a value whose slot was never written.
void Spool::find_gaps() {
  std::map<uint64_t, uint64_t> live;
  for (const auto& [key, place] : places_) {
    if (place.value.size > 0) live[place.value.offset] = place.value.size;
  }
  uint64_t start = slots_ * sizeof(Slot);
  for (const auto& [offset, size] : live) {
    if (start < offset) gaps_[start] = offset;
    start = offset + size;
  }
  gaps_[start] = kEndless;
}

void Spool::put(BytesView key, BytesView value) {
  TICKREC_ASSERT(key.size() <= kMaxKeyBytes);
  if (changes_) return add_change(*changes_, key, value);
  const auto old = places_.find(key);
  const Place place{old == places_.end() ? take_slot() : old->second.slot, allocate(value.size())};
  file_->write(place.value.offset, value);

  Slot slot{.state = Slot::State::kLive,
            .key_bytes = static_cast<uint8_t>(key.size()),
            .offset = place.value.offset,
            .size = place.value.size};
  std::ranges::copy(key, slot.key.begin());
  write_slot(*file_, place.slot, slot);

  if (old != places_.end()) release(old->second.value);
  places_[Bytes(key)] = place;
  if (watcher_) watcher_(key, value);
}

std::optional<Bytes> Spool::get(BytesView key) const {
  const auto found = places_.find(key);
  if (found == places_.end()) return std::nullopt;
  return file_->read(found->second.value.offset, found->second.value.size);
}

std::function<Bytes()> Spool::reader(BytesView key) const {
  const auto found = places_.find(key);
  TICKREC_ASSERT(found != places_.end());
  return [file = file_, at = found->second.value] { return file->read(at.offset, at.size); };
}

void Spool::erase(BytesView key) {
  if (changes_) return add_change(*changes_, key, std::nullopt);
  const auto found = places_.find(key);
  if (found == places_.end()) return;
  write_slot(*file_, found->second.slot, {});
  free_slots_.insert(found->second.slot);
  release(found->second.value);
  places_.erase(found);
  if (watcher_) watcher_(key, std::nullopt);
}

void Spool::atomically(const std::function<void()>& changes) {
  TICKREC_ASSERT(!changes_);
  changes_.emplace();
  changes();
  put(kChangesKey, std::exchange(changes_, std::nullopt).value());
  finish_changes();
}

// Making them again does no harm, so the next process starts over if this one is killed here.
void Spool::finish_changes() {
  const Bytes changes = get(kChangesKey).value_or("");
  for (ByteReader in(changes); !in.rest().empty();) {
    const BytesView key = in.sized();
    const bool is_put = in.fixed<uint8_t>() != 0;
    const BytesView value = in.sized();
    is_put ? put(key, value) : erase(key);
  }
  erase(kChangesKey);
}

std::vector<Bytes> Spool::keys(BytesView prefix) const {
  std::vector<Bytes> keys;
  for (auto at = places_.lower_bound(prefix); at != places_.end(); ++at) {
    if (!at->first.starts_with(prefix)) break;
    keys.push_back(at->first);
  }
  return keys;
}

std::optional<uint64_t> Spool::size_of(BytesView key) const {
  const auto found = places_.find(key);
  if (found == places_.end()) return std::nullopt;
  return found->second.value.size;
}

uint32_t Spool::take_slot() {
  if (!free_slots_.empty()) return free_slots_.extract(free_slots_.begin()).value();
  if (slots_used_ == slots_) fail(Cause::kDiskFull, "all {} slots of the spool are taken", slots_);
  return slots_used_++;
}

Spool::Extent Spool::allocate(uint64_t size) {
  const auto fits = [&](const auto& gap) { return gap.second - gap.first >= size; };
  const auto [start, end] = *std::ranges::find_if(gaps_, fits);
  gaps_.erase(start);
  if (start + size < end) gaps_[start + size] = end;
  return {start, size};
}

void Spool::release(Extent extent) {
  if (extent.size == 0) return;
  uint64_t start = extent.offset;
  uint64_t end = extent.offset + extent.size;
  if (const auto next = gaps_.extract(end)) end = next.mapped();
  const auto after = gaps_.lower_bound(start);
  if (after != gaps_.begin() && std::prev(after)->second == start) start = std::prev(after)->first;
  gaps_[start] = end;
  if (free_space_ == FreeSpace::kKeep) return;

  // Memory comes back a page at a time, so take in the free space on the extent's first and last.
  const uint64_t from = std::max(start, extent.offset / kPageBytes * kPageBytes);
  const uint64_t to =
      std::min(end, (extent.offset + extent.size + kPageBytes - 1) / kPageBytes * kPageBytes);
  file_->discard(from, to - from);
}

}  // namespace tickrec::uplink
