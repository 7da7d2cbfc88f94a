#include "game/io/unknown_files.hpp"

#include <cerrno>
#include <utility>

namespace tickrec::game {
namespace {

std::string_view name_in(std::string_view path) { return path.substr(path.rfind('/') + 1); }

// "" for the working folder.
std::filesystem::path plain(const std::filesystem::path& path) {
  const std::filesystem::path normal = path.lexically_normal();
  return normal == "." ? "" : normal.has_filename() ? normal : normal.parent_path();
}

void add_with_parents(std::set<std::filesystem::path>& folders, std::string_view path) {
  std::filesystem::path folder = plain(path);
  const bool is_new = folders.insert(folder).second;
  while (is_new && folder.has_relative_path()) folders.insert(folder = folder.parent_path());
}

bool is_of_a_file(ReadingKind kind) {
  using enum ReadingKind;
  return kind == kOpen || kind == kStatus || kind == kAccess || kind == kBytes || kind == kFolder;
}

}  // namespace

void UnknownFiles::note_readings(std::span<const Reading> readings) {
  folders_.merge(std::exchange(steps_folders_, {}));
  for (const Reading& reading : readings) {
    if (reading.kind == ReadingKind::kOpen) opened_paths_.emplace(reading.path);
    if (reading.kind == ReadingKind::kWritten) written_names_.emplace(reading.path);
    const bool is_there = reading.kind == ReadingKind::kMakeFolder
                              ? reading.error == 0 || reading.error == EEXIST
                              : is_of_a_file(reading.kind) && reading.error == 0;
    // A run of bytes may be of a file that is no longer there.
    if (is_there && reading.kind != ReadingKind::kBytes)
      add_with_parents(steps_folders_, reading.path);  // If it is a file, nothing is made in it.
  }
  for (const Reading& reading : readings) {
    if (reading.kind != ReadingKind::kLink) continue;
    opened_paths_.erase(std::string(reading.path));
    written_names_.erase(std::string(name_in(reading.path)));
  }
}

void UnknownFiles::note_creation(std::string_view path) {
  if (!first_written_ && !opened_paths_.contains(path) && !path.starts_with("/dev/"))
    first_written_ = path;
}

// The room may have opened it long before the steps that are played.
void UnknownFiles::note_write(std::string_view path) {
  if (!written_names_.contains(name_in(path))) note_creation(path);
}

bool UnknownFiles::has_folder_for(std::string_view path) const {
  const std::filesystem::path folder = plain(path).parent_path();
  return folder.empty() || folder == "/tmp" || folder == "/dev" || folders_.contains(folder) ||
         steps_folders_.contains(folder);
}

bool UnknownFiles::is_there(std::string_view path) const { return folders_.contains(plain(path)); }

void UnknownFiles::note_folder(std::string_view path) { add_with_parents(folders_, path); }

void UnknownFiles::forget_folder(std::string_view path) {
  folders_.erase(plain(path));
  steps_folders_.erase(plain(path));
}

std::optional<std::string> UnknownFiles::spoiler_of(ReadingKind kind) const {
  return is_of_a_file(kind) ? first_written_ : std::nullopt;
}

}  // namespace tickrec::game
