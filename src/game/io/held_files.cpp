#include "game/io/held_files.hpp"

#include <algorithm>

namespace tickrec::game {
namespace {

// Each step logs a file's first reads again, since a restore may be of any step. A run counts as
// more than its bytes, for its system call.
constexpr uint64_t kMostFirstReadBytes = 32 << 10;
constexpr uint64_t kCostOfRun = 1024;

std::optional<HeldFiles::File> take(std::vector<HeldFiles::File>& files, std::string_view path,
                                    int32_t flags) {
  const auto found = std::ranges::find_if(
      files, [&](const HeldFiles::File& file) { return file.path == path && file.flags == flags; });
  if (found == files.end()) return std::nullopt;
  HeldFiles::File taken = std::move(*found);
  files.erase(found);
  return taken;
}

}  // namespace

void HeldFiles::note_open(const char* path, const ingame::FileHandle& file) {
  open_files_[file.slot] = {
      .path = path, .flags = file.flags, .live_slot = file.slot, .is_new = true};
}

void HeldFiles::note_read(const ingame::FileHandle& file, uint64_t offset, uint64_t count) {
  const auto found = open_files_.find(file.slot);
  if (found == open_files_.end() || !found->second.is_new) return;
  auto& runs = found->second.first_reads;
  uint64_t cost = kCostOfRun;
  for (const auto& [begin, size] : runs) cost += kCostOfRun + size;
  if (cost >= kMostFirstReadBytes) {
    found->second.is_new = false;
    return;
  }
  // The file's end has a run of its own, which comes out empty.
  const uint64_t end = offset + std::clamp<uint64_t>(count, 1, kMostFirstReadBytes - cost);
  auto run = runs.upper_bound(offset);
  const bool continues =
      run != runs.begin() && count > 0 && offset <= std::prev(run)->first + std::prev(run)->second;
  run = continues ? std::prev(run) : runs.try_emplace(offset, 0).first;
  run->second = std::max(run->second, end - run->first);
}

void HeldFiles::end_step() {
  for (auto& [slot, file] : open_files_) file.is_new = false;
}

std::optional<BytesView> HeldFiles::bytes_from(const ingame::FileHandle& file,
                                               uint64_t offset) const {
  const auto found = open_files_.find(file.slot);
  if (found == open_files_.end()) return std::nullopt;
  for (const auto& [begin, bytes] : found->second.first_bytes) {
    if (offset == begin || offset - begin < bytes.size())
      return BytesView(bytes).substr(offset - begin);
  }
  return std::nullopt;
}

void HeldFiles::note_rename(const char* path, const ingame::FileHandle& file) {
  if (open_files_.contains(file.slot)) open_files_[file.slot].path = path;
}

void HeldFiles::note_readings(const std::vector<Reading>& readings) {
  missing_.clear();
  for (const Reading& reading : readings) {
    if (reading.kind != ReadingKind::kHeld) continue;
    missing_.push_back({std::string(reading.path), static_cast<int32_t>(reading.number),
                        static_cast<int32_t>(reading.version), Bytes(reading.answer)});
  }
  for (const Reading& reading : readings) {
    if (reading.kind != ReadingKind::kHeldBytes) continue;
    const auto file =
        std::ranges::find(missing_, static_cast<int32_t>(reading.version), &File::live_slot);
    if (file != missing_.end()) file->first_bytes[reading.number] = reading.answer;
  }
  for (auto& [slot, file] : open_files_) {
    file.status.clear();
    file.first_bytes.clear();
    if (const auto held = take(missing_, file.path, file.flags)) file.live_slot = held->live_slot;
  }
}

bool HeldFiles::give_back(const char* path, const ingame::FileHandle& file) {
  std::optional<File> held = take(missing_, path, file.flags);
  if (held) open_files_[file.slot] = std::move(*held);
  return held.has_value();
}

int32_t HeldFiles::live_slot_of(const ingame::FileHandle& file) const {
  const auto found = open_files_.find(file.slot);
  return found != open_files_.end() ? found->second.live_slot : file.slot;
}

std::optional<BytesView> HeldFiles::status_of(const ingame::FileHandle& file) const {
  const auto found = open_files_.find(file.slot);
  if (found == open_files_.end() || found->second.status.empty()) return std::nullopt;
  return found->second.status;
}

}  // namespace tickrec::game
