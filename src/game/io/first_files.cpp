#include "game/io/first_files.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <map>
#include <ranges>

#include "game/io/file_changes.hpp"
#include "game/io/folder_names.hpp"
#include "game/runtime/exchange.hpp"

namespace tickrec::game {
namespace {

using enum ReadingKind;
using Names = std::set<BytesView>;

// They go to each play's process in one message, with the usual readings.
constexpr size_t kMostLookBytes = 4 << 20;

enum Part : uint8_t { kLooks, kChangedByOthers, kLinks, kLastChange, kLocksOfOthers };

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
  explicit OthersFinder(FirstFiles& files) : files_(files) {}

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
    expected_.insert(made.begin(), made.end());
    for (const Reading& reading : readings) {
      if (reading.kind != kFolder || !listed_.insert(reading.path).second) continue;
      for (BytesView rest = reading.answer; rest.size() > 1;) {
        const BytesView name = rest.substr(1, rest.find('\0', 1) - 1);
        expected_.insert(name);
        rest.remove_prefix(std::min(name.size() + 2, rest.size()));
      }
    }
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
      for (const BytesView part : parts_of(reading.path)) forget_paths_with(part);
    }
    if (reading.kind == kStatus && FileChanges::is_untouched(reading.version)) note_status(reading);
    const std::optional<bool> was = was_there(reading);
    if (!was && !makes(reading)) return;
    if (was == true || makes(reading)) note_folders_of(reading);
    std::map<BytesView, bool>& namesakes = is_there_[name];
    if (const auto known = namesakes.find(reading.path);
        was && known != namesakes.end() && known->second != *was) {
      if (!*was || !made.contains(name)) files_.changed_by_others.emplace(name);
    }
    const bool removes = reading.kind == kRemove && reading.error == 0;
    if (removes && !expected_.contains(name)) files_.changed_by_others.emplace(name);
    if (removes && (reading.number & AT_REMOVEDIR) != 0) note_empty_folder(reading.path);
    if (removes) namesakes.clear();
    namesakes[reading.path] = makes(reading) || (was == true && !removes);
  }

  void forget_paths_with(BytesView name) {
    if (is_there_.erase(name) == 0) return;
    for (auto& [other, namesakes] : is_there_) {
      std::erase_if(namesakes, [&](const auto& file) {
        return file.first.find(name) != name.npos &&
               std::ranges::count(parts_of(file.first), name) > 0;
      });
    }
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
  Names expected_;  // What the game has made, or found when it first listed a folder.
  Names listed_;
  Names made_by_name_;  // In this step. A rename does not make the folders in its paths.
  ByNameAndPath<bool> is_there_;
  ByNameAndPath<std::pair<uint64_t, int64_t>> sizes_and_times_;
};

// `changed` has what FileChanges calls the files that earlier steps changed.
bool is_untouched(const Reading& reading, const Names& changed) {
  const auto is_changed = [&](BytesView name) { return changed.contains(name); };
  return FileChanges::is_untouched(reading.version) &&
         std::ranges::none_of(FileChanges::names_behind(reading.path, reading.kind == kFolder),
                              is_changed);
}

bool is_first_look(const Reading& reading, const Names& changed) {
  return (reading.kind == kBytes || was_there(reading).has_value()) &&
         is_untouched(reading, changed);
}

Bytes first_looks(std::span<const BytesView> steps, const Names& ever_changed) {
  Bytes looks;
  Names changed;
  std::set<std::tuple<ReadingKind, BytesView, uint64_t, size_t>> seen;
  for (const BytesView step : steps) {
    const std::vector<Reading> readings = unpack_readings(step);
    const Bytes names = names_as_step_starts(readings, changed);
    for (const Reading& folder : unpack_readings(names)) {
      if (looks.size() + folder.answer.size() < kMostLookBytes && is_untouched(folder, changed) &&
          seen.emplace(kFact, folder.path, 0, 0).second)
        append_reading(looks, folder);
    }
    for (const Reading& reading : readings) {
      // It comes first, since the others' paths are read by it.
      if (is_working_folder(reading) && is_untouched(reading, changed) &&
          seen.emplace(kFact, reading.path, reading.number, 0).second) {
        Bytes packed;
        append_reading(packed, reading);
        looks.insert(0, packed);
      }
      // A play may use the folder sooner than the room did.
      const Reading folder{.kind = kAccess,
                           .path = reading.path.substr(0, reading.path.rfind('/') + 1)};
      if ((makes(reading) || was_there(reading) == true) && !folder.path.empty() &&
          folder.path != reading.path && looks.size() < kMostLookBytes &&
          is_untouched(folder, ever_changed) && seen.emplace(kAccess, folder.path, 0, 0).second)
        append_reading(looks, folder);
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

bool is_working_folder(const Reading& reading) {
  return reading.kind == kFact &&
         reading.number == static_cast<uint64_t>(ingame::Fact::kRealPath) && reading.path == "." &&
         reading.error == 0;
}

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

Bytes names_as_step_starts(std::span<const Reading> step, const Names& changed) {
  Bytes packed;
  std::vector<BytesView> moved;  // Readings are logged in the order of the calls.
  for (const Reading& reading : step) {
    if (reading.kind == kRemove || is_opaque(reading))
      std::ranges::copy(parts_of(reading.path), std::back_inserter(moved));
    if (makes(reading)) moved.push_back(name_of(reading.path));
    if (reading.kind != kFact || reading.number != folder_names::kFact || reading.error != 0)
      continue;
    Bytes entries(reading.answer);
    ByteWriter out(entries);
    for (const BytesView name : moved) out.fixed(folder_names::entry_of(name));
    for (const BytesView name : changed) out.fixed(folder_names::entry_of(name));
    append_reading(packed, {kFact, reading.path, reading.number, 0, 0, entries});
  }
  return packed;
}

FirstFiles FirstFiles::of(std::span<const BytesView> steps) {
  FirstFiles files;
  OthersFinder others(files);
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
      if (reading.kind == kLink) files.note_link(reading.path, reading.answer);
      if (reading.kind == kLock && reading.error != 0) files.has_locks_of_others = true;
      if (reading.kind == kMakeFolder) changed.insert(name_of(reading.path));
    }
  }
  files.looks = first_looks(steps, changed);
  return files;
}

void FirstFiles::note_link(BytesView path, BytesView targets) {
  has_links |= targets.empty();
  changed_by_others.emplace(name_of(path));
  for (const auto target : std::views::split(targets, BytesView("//")))
    changed_by_others.emplace(name_of({target.begin(), target.end()}));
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
  for (const auto& [name, step] : last_changes)
    append_reading(packed,
                   {.kind = kReadBack, .number = kLastChange, .version = step, .answer = name});
  if (has_links) append(kLinks);
  if (has_locks_of_others) append(kLocksOfOthers);
}

void FirstFiles::add(const Reading& packed) {
  if (packed.number == kLooks) looks = packed.answer;
  if (packed.number == kChangedByOthers) changed_by_others.emplace(packed.answer);
  if (packed.number == kLastChange) last_changes.emplace(packed.answer, packed.version);
  has_links |= packed.number == kLinks;
  has_locks_of_others |= packed.number == kLocksOfOthers;
}

}  // namespace tickrec::game
