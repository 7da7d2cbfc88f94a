#include "game/io/first_files.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <map>
#include <ranges>

#include "game/io/file_changes.hpp"
#include "game/runtime/exchange.hpp"

namespace tickrec::game {
namespace {

using enum ReadingKind;
using Names = std::set<BytesView>;

// They go to each play's process in one message, with the usual readings.
constexpr size_t kMostLookBytes = 4 << 20;

enum Part : uint8_t {
  kLooks,
  kChangedByOthers,
  kRemovedByOthers,
  kLinks,
  kNewFolders,
  kLastChange
};

std::vector<BytesView> parts_of(BytesView path) {
  std::vector<BytesView> parts;
  for (const auto part : std::views::split(path, '/')) {
    if (!part.empty()) parts.emplace_back(part.begin(), part.end());
  }
  return parts;
}

BytesView name_of(BytesView path) {
  while (path.ends_with('/')) path.remove_suffix(1);
  return path.substr(path.rfind('/') + 1);
}

// A rename's path is two, so there the folder may come anywhere.
bool leads_through(const Reading& reading, BytesView folder) {
  std::vector<BytesView> parts = parts_of(reading.path), wanted = parts_of(folder);
  std::erase(parts, "."), std::erase(wanted, ".");
  const auto found = std::ranges::search(parts, wanted);
  return !found.empty() && found.end() != parts.end() &&
         (found.begin() == parts.begin() || reading.kind == kRename);
}

bool makes(const Reading& reading) {
  return reading.error == 0 && (reading.kind == kMakeFolder ||
                                (reading.kind == kOpen && (reading.number & O_CREAT) != 0));
}

// Its path may be two, or its answer another reading.
bool is_opaque(const Reading& reading) {
  return reading.kind == kRename || reading.kind == kMakeLink || reading.kind == kChanged;
}

// Finds the files that changed while the game left them alone.
class OthersFinder {
 public:
  OthersFinder(FirstFiles& files, const MadeFiles& earlier)
      : files_(files), ever_made_(earlier.names().begin(), earlier.names().end()) {}

  void note_step(std::span<const Reading> readings) {
    // A step logs only the first time that it makes a file.
    Names made;
    made_by_name_.clear();
    for (const Reading& reading : readings) {
      if (makes(reading)) made.insert(name_of(reading.path));
      if (makes(reading) || is_opaque(reading)) made_by_name_.insert(name_of(reading.path));
      if (reading.kind == kChanged)
        std::ranges::copy(parts_of(reading.path),
                          std::inserter(made_by_name_, made_by_name_.end()));
      if (is_opaque(reading))
        std::ranges::copy(parts_of(reading.path), std::inserter(made, made.end()));
    }
    ever_made_.insert(made.begin(), made.end());
    for (const Reading& reading : readings) note(reading, made);
    for (const BytesView name : made)
      std::erase_if(is_there_[name], [](const auto& file) { return !file.second; });
    for (const Reading& reading : readings) {
      if (reading.kind == kWritten) sizes_and_times_.erase(reading.path);
    }
  }

 private:
  void note(const Reading& reading, const Names& made) {
    const BytesView name = name_of(reading.path);
    if (reading.kind == kChangeFolder) is_there_.clear(), sizes_and_times_.clear();
    if (reading.kind == kRename && reading.error == 0) note_folders_of(reading);
    if (is_opaque(reading)) {
      for (const BytesView part : parts_of(reading.path)) is_there_.erase(part);
    }
    if (reading.kind == kStatus && FileChanges::is_untouched(reading.version)) note_status(reading);
    const std::optional<bool> was = was_there(reading);
    if (!was && !makes(reading)) return;
    if (was == true || makes(reading)) note_folders_of(reading);
    std::map<BytesView, bool>& namesakes = is_there_[name];
    if (const auto known = namesakes.find(reading.path);
        was && known != namesakes.end() && known->second != *was) {
      if (!*was) files_.removed_by_others.emplace(name);
      if (!*was || !made.contains(name)) files_.changed_by_others.emplace(name);
    }
    const bool removes = reading.kind == kRemove && reading.error == 0;
    if (removes && !ever_made_.contains(name)) files_.changed_by_others.emplace(name);
    if (removes && (reading.number & AT_REMOVEDIR) != 0) note_empty_folder(reading.path);
    if (removes) namesakes.clear();
    namesakes[reading.path] = makes(reading) || (was == true && !removes);
  }

  // They are there, even if they were last seen missing.
  void note_folders_of(const Reading& reading) {
    for (const BytesView name : parts_of(reading.path)) {
      const auto namesakes = is_there_.find(name);
      if (namesakes == is_there_.end() || made_by_name_.contains(name)) continue;
      for (const auto& [folder, is_there] : namesakes->second) {
        if (!is_there && leads_through(reading, folder)) files_.changed_by_others.emplace(name);
      }
    }
  }

  void note_empty_folder(BytesView folder) {
    for (const auto& [name, namesakes] : is_there_) {
      const auto file = namesakes.find(std::string(folder).append("/").append(name));
      if (file != namesakes.end() && file->second) files_.changed_by_others.emplace(name);
    }
  }

  void note_status(const Reading& reading) {
    ingame::FileStatus status{};
    reading.answer.copy(reinterpret_cast<char*>(&status), sizeof status);
    if (!S_ISREG(status.mode)) return;
    const std::pair now(status.size, status.modified_unix_ns);
    const BytesView name = name_of(reading.path);
    if (sizes_and_times_[name].try_emplace(reading.path, now).first->second != now)
      files_.changed_by_others.emplace(name);
  }

  template <typename Value>
  using ByNameAndPath = std::map<BytesView, std::map<BytesView, Value>>;

  FirstFiles& files_;
  Names ever_made_;
  Names made_by_name_;  // In this step. A rename does not make the folders in its paths.
  ByNameAndPath<bool> is_there_;
  ByNameAndPath<std::pair<uint64_t, int64_t>> sizes_and_times_;
};

// `changed` has what FileChanges calls the files that earlier steps changed.
bool is_first_look(const Reading& reading, const Names& changed) {
  const auto is_changed = [&](BytesView name) { return changed.contains(name); };
  return (reading.kind == kBytes || was_there(reading).has_value()) &&
         FileChanges::is_untouched(reading.version) &&
         std::ranges::none_of(FileChanges::names_behind(reading.path, reading.kind == kFolder),
                              is_changed);
}

Bytes first_looks(std::span<const BytesView> steps, const Names& ever_changed) {
  Bytes looks;
  Names changed;
  std::set<std::tuple<ReadingKind, BytesView, uint64_t, size_t>> seen;
  for (const BytesView step : steps) {
    const std::vector<Reading> readings = unpack_readings(step);
    for (const Reading& reading : readings) {
      if ((reading.kind == kFolder || ever_changed.contains(name_of(reading.path))) &&
          looks.size() + reading.answer.size() < kMostLookBytes &&
          is_first_look(reading, changed) &&
          seen.emplace(reading.kind, reading.path, reading.number, reading.answer.size()).second)
        append_reading(looks, reading);
    }
    for (const Reading& reading : readings) {
      if (reading.kind == kWritten && !FileChanges::is_only_named(reading.version))
        changed.insert(reading.path);
    }
  }
  return looks;
}

}  // namespace

std::optional<bool> was_there(const Reading& reading) {
  const bool may_make = reading.kind == kOpen && (reading.number & O_CREAT) != 0;
  if (reading.kind == kMakeFolder || (may_make && (reading.number & O_EXCL) != 0))
    return reading.error == 0 || reading.error == EEXIST ? std::optional(reading.error != 0)
                                                         : std::nullopt;
  constexpr ReadingKind kNeedIt[] = {kOpen, kStatus, kAccess, kFolder, kRemove};
  if (may_make || std::ranges::count(kNeedIt, reading.kind) == 0) return std::nullopt;
  return reading.error == 0 || reading.error == ENOENT ? std::optional(reading.error == 0)
                                                       : std::nullopt;
}

void MadeFiles::note_step(BytesView readings) {
  for (const Reading& reading : unpack_readings(readings)) {
    ++count_;
    if (reading.kind == kChangeFolder) made_.clear();
    if (is_opaque(reading)) {
      for (const BytesView part : parts_of(reading.path))
        unsettled_[*names_.emplace(part).first] = count_;
    }
    const bool was_missing = was_there(reading) == false;
    if (const auto made = was_missing ? made_.find(std::string(reading.path)) : made_.end();
        made != made_.end() && is_there(made->first, made->second))
      removed_by_others_.emplace(name_of(reading.path));
    if (makes(reading)) {
      made_[std::string(reading.path)] = count_;
      names_.emplace(name_of(reading.path));
    } else if (reading.kind == kRemove && reading.error == 0) {
      unsettled_[std::string(name_of(reading.path))] = count_;
    }
  }
}

bool MadeFiles::is_there(const std::string& path, uint64_t made_at) const {
  return std::ranges::none_of(parts_of(path), [&](BytesView part) {
    const auto last = unsettled_.find(part);
    return (last != unsettled_.end() && last->second > made_at) ||
           removed_by_others_.contains(part);
  });
}

void MadeFiles::append_to(Bytes& looks) const {
  for (const auto& [path, made_at] : made_) {
    if (looks.size() < 2 * kMostLookBytes && is_there(path, made_at))
      append_reading(looks, {.kind = kAccess, .path = path, .version = kVersion});
  }
}

FirstFiles FirstFiles::of(std::span<const BytesView> steps, const MadeFiles& earlier) {
  FirstFiles files;
  OthersFinder others(files, earlier);
  uint64_t count = 0;
  Names changed;
  for (const BytesView step : steps) {
    const std::vector<Reading> readings = unpack_readings(step);
    others.note_step(readings);
    ++count;
    for (const Reading& reading : readings) {
      if (reading.kind == kWritten) changed.insert(reading.path);
      if (reading.kind == kWritten && !FileChanges::is_only_named(reading.version))
        files.last_changes[std::string(reading.path)] = count;
      if (reading.kind == kLink) files.has_links = true;
      if (reading.kind == kMakeFolder) changed.insert(name_of(reading.path));
      if (reading.kind == kMakeFolder && reading.error == 0) files.makes_new_folders = true;
    }
  }
  files.looks = first_looks(steps, changed);
  earlier.append_to(files.looks);
  return files;
}

bool FirstFiles::may_be_removed_by_others(BytesView path) const {
  return removed_by_others.contains(name_of(path));
}

bool FirstFiles::is_changed_after(BytesView path, uint64_t steps) const {
  const auto last = last_changes.find(name_of(path));
  return last != last_changes.end() && last->second > steps;
}

void FirstFiles::append_to(Bytes& packed) const {
  const auto append = [&](Part part, BytesView answer = {}) {
    append_reading(packed, {.kind = kReadBack, .number = part, .answer = answer});
  };
  append(kLooks, looks);
  for (const std::string& name : changed_by_others) append(kChangedByOthers, name);
  for (const std::string& name : removed_by_others) append(kRemovedByOthers, name);
  for (const auto& [name, step] : last_changes)
    append_reading(packed,
                   {.kind = kReadBack, .number = kLastChange, .version = step, .answer = name});
  if (has_links) append(kLinks);
  if (makes_new_folders) append(kNewFolders);
}

void FirstFiles::add(const Reading& packed) {
  if (packed.number == kLooks) looks = packed.answer;
  if (packed.number == kChangedByOthers) changed_by_others.emplace(packed.answer);
  if (packed.number == kRemovedByOthers) removed_by_others.emplace(packed.answer);
  if (packed.number == kLastChange) last_changes.emplace(packed.answer, packed.version);
  has_links |= packed.number == kLinks;
  makes_new_folders |= packed.number == kNewFolders;
}

}  // namespace tickrec::game
