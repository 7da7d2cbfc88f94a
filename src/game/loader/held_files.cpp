#include "game/loader/held_files.hpp"

#include <algorithm>

namespace tickrec::game {
namespace {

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
  open_files_[file.slot] = {path, file.flags, file.slot};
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
  for (auto& [slot, file] : open_files_) {
    file.status.clear();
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
