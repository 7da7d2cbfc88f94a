#include "rerun/files/room_files.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstring>
#include <filesystem>

#include "game/io/calls.hpp"
#include "game/io/changed_answers.hpp"
#include "game/io/served_files.hpp"

namespace tickrec::rerun {
namespace {

using enum ReadingKind;

constexpr size_t kMostExamples = 1000;

ingame::FileStatus status_in(const Reading& reading) {
  ingame::FileStatus status{};
  std::memcpy(&status, reading.answer.data(), std::min(reading.answer.size(), sizeof status));
  return status;
}

bool would_be_the_same(const Reading& reading, BytesView bytes) {
  if (reading.error != 0) return reading.error != ENOENT;
  if (reading.kind == kStatus) {
    const ingame::FileStatus status = status_in(reading);
    return S_ISLNK(status.mode) || status.size == bytes.size();
  }
  if (reading.kind != kBytes) return true;
  const BytesView rest = bytes.substr(std::min<uint64_t>(reading.number, bytes.size()));
  return reading.answer.empty() ? rest.empty() : rest.starts_with(reading.answer);
}

}  // namespace

std::string_view last_part_of(std::string_view path) { return path.substr(path.rfind('/') + 1); }

bool is_end_of(std::string_view end, std::string_view path) {
  if (end.empty() || end == path) return true;
  return !end.starts_with('/') && path.ends_with(end) && path[path.size() - end.size() - 1] == '/';
}

std::string path_within(const std::string& folder, std::string_view path) {
  return game::plain_path((std::filesystem::path(folder) / path).native());
}

RoomFiles::RoomFiles(const GivenFiles& given, OtherNames other_names)
    : other_names_(std::move(other_names)) {
  for (const GivenGroup& group : given) {
    for (const GivenFile& file : group.files) by_name_.emplace(last_part_of(file.path), &file);
  }
}

void RoomFiles::note(Step step, BytesView packed_readings) {
  const std::vector<Reading> readings = unpack_readings(packed_readings);
  for (const Reading& reading : readings) {
    if (reading.kind == kStartFolder) working_folder_ = game::plain_path(reading.answer);
  }
  for (const Reading& reading : readings)
    note_reading(step, reading.kind == kChanged ? game::unpack_changed(reading).reading : reading);
}

void RoomFiles::note_reading(Step step, const Reading& reading) {
  const ReadingKind kind = reading.kind;
  if (kind == kWritten && by_name_.contains(reading.path) &&
      !game::FileChanges::is_only_named(reading.version))
    written_names_.emplace(reading.path);
  if (kind == kRename && by_name_.contains(last_part_of(reading.path)))
    renames_.insert(game::plain_path(reading.path));
  if (kind == kChangeFolder && reading.error == 0) {
    working_folder_ = path_within(working_folder_, reading.path);
    has_changed_folder_ = true;
  }
  if (kind == kLink) note_link(path_within(working_folder_, reading.path), reading.answer);
  if (reading.path.empty() || (kind != kOpen && kind != kStatus && kind != kAccess &&
                               kind != kBytes && kind != kFolder && kind != kRemove))
    return;

  const std::string spelling = game::plain_path(reading.path);
  const std::string path = path_within(working_folder_, spelling);
  folders_.insert(std::filesystem::path(path).parent_path());
  if (kind == kFolder) {
    if (reading.error == 0) note_listing(step, path, spelling, reading.answer);
    return;
  }
  if (kind == kBytes && examples_.size() < kMostExamples) examples_.insert(path);
  if (const auto status = kind == kStatus ? status_in(reading) : ingame::FileStatus();
      S_ISREG(status.mode) && status.inode != 0) {
    by_identity_[{status.device, status.inode, status.size, status.modified_unix_ns}].insert(path);
    if (status.links > 1) hard_links_.insert(path);
  }
  const auto note_as = [&](const std::string& name) {
    const auto [entry, is_new] = namesakes_.try_emplace(name);
    if (is_new) entry->second.first_step = step;
    entry->second.spellings.insert(spelling);
    note_file(entry->second, name, reading);
  };
  if (by_name_.contains(last_part_of(path))) note_as(path);
  if (const auto others = other_names_.find(path); others != other_names_.end())
    std::ranges::for_each(others->second, note_as);
}

// The room may never use the file by its own name.
void RoomFiles::note_link(const std::string& path, BytesView targets) {
  std::string reached = path;
  for (size_t end = 0; (end = targets.find("//")) != targets.npos; targets.remove_prefix(end + 2)) {
    reached = path_within(std::filesystem::path(reached).parent_path(), targets.substr(0, end));
    if (reached != path && by_name_.contains(last_part_of(reached)))
      link_targets_[path].insert(reached);
  }
}

RoomFiles::OtherNames RoomFiles::find_other_names() const {
  OtherNames found = link_targets_;
  for (const auto& [identity, paths] : by_identity_) {
    std::set<std::string> namesakes;
    for (const std::string& path : paths) {
      if (namesakes_.contains(path)) namesakes.insert(path);
      if (link_targets_.contains(path))
        namesakes.insert(link_targets_.at(path).begin(), link_targets_.at(path).end());
    }
    for (const std::string& path : paths) {
      for (const std::string& namesake : namesakes) {
        if (namesake != path) found[path].insert(namesake);
      }
    }
  }
  return found;
}

bool RoomFiles::are_one_file(const std::string& path, const std::string& other) const {
  const auto leads_to = [this](const std::string& from, const std::string& to) {
    return other_names_.contains(from) && other_names_.at(from).contains(to);
  };
  return path == other || leads_to(path, other) || leads_to(other, path);
}

void RoomFiles::note_file(File& file, const std::string& path, const Reading& reading) const {
  for (auto [given, end] = by_name_.equal_range(last_part_of(path)); given != end; ++given) {
    if (is_end_of(given->second->path, path) && !would_be_the_same(reading, given->second->bytes))
      file.unlike.insert(given->second);
  }
  if (reading.error != 0) return;
  file.was_found = true;
  if (reading.kind == kRemove ||
      (reading.kind == kOpen && (reading.number & O_ACCMODE) != O_RDONLY))
    file.was_opened_to_write = true;
  if (reading.kind == kBytes) {
    file.was_read = true;
    if (reading.number == file.start.size() && reading.number < kMostBytesKept)
      file.start.append(reading.answer);
  }
  if (reading.kind != kStatus) return;
  const ingame::FileStatus status = status_in(reading);
  if (S_ISLNK(status.mode)) return;
  file.is_plain = file.is_plain && S_ISREG(status.mode);
  if (!file.status) file.status = status;
  file.status->modified_unix_ns = std::max(file.status->modified_unix_ns, status.modified_unix_ns);
}

void RoomFiles::note_listing(Step step, const std::string& path, const std::string& spelling,
                             BytesView listing) {
  folders_.insert(path);
  const auto [entry, is_new] = listed_.try_emplace(path);
  Folder& folder = entry->second;
  if (is_new) folder.first_step = step;
  folder.spellings.insert(spelling);
  decltype(folder.names) names;
  BytesView one;
  for (uint64_t at = 0; !(one = game::calls::entry_at(listing, at)).empty(); at += one.size() + 1) {
    if (is_new || folder.names.contains(one.substr(1))) names.emplace(one.substr(1));
  }
  folder.names = std::move(names);
}

bool RoomFiles::was_written(const std::string& path) const {
  const auto found = namesakes_.find(path);
  if (found == namesakes_.end() || !written_names_.contains(last_part_of(path))) return false;
  const auto is_renamed_to = [this](std::string_view spelling) {
    if (spelling.starts_with('/')) spelling.remove_prefix(1);
    return std::ranges::any_of(renames_, [&](auto& both) { return is_end_of(spelling, both); });
  };
  return found->second.was_opened_to_write ||
         std::ranges::any_of(found->second.spellings, is_renamed_to);
}

std::optional<std::string> RoomFiles::twin_of(const std::string& path) const {
  const auto found = namesakes_.find(path);
  if (found == namesakes_.end() || !has_changed_folder_) return std::nullopt;
  for (const std::string& spelling : found->second.spellings) {
    if (spelling.starts_with('/')) continue;
    for (const auto& [other, file] : namesakes_) {
      if (file.spellings.contains(spelling) && !are_one_file(path, other)) return other;
    }
  }
  return std::nullopt;
}

}  // namespace tickrec::rerun
