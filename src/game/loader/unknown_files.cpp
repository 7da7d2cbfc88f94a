#include "game/loader/unknown_files.hpp"

namespace tickrec::game {
namespace {

std::string_view name_in(std::string_view path) { return path.substr(path.rfind('/') + 1); }

}  // namespace

void UnknownFiles::note_readings(std::span<const Reading> readings) {
  for (const Reading& reading : readings) {
    if (reading.kind == ReadingKind::kOpen) opened_paths_.emplace(reading.path);
    if (reading.kind == ReadingKind::kWritten) written_names_.emplace(reading.path);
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

std::optional<std::string> UnknownFiles::spoiler_of(ReadingKind kind) const {
  using enum ReadingKind;
  const bool is_of_a_file =
      kind == kOpen || kind == kStatus || kind == kAccess || kind == kBytes || kind == kFolder;
  return is_of_a_file ? first_written_ : std::nullopt;
}

}  // namespace tickrec::game
