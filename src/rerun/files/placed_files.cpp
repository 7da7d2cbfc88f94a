#include "rerun/files/placed_files.hpp"

#include <dirent.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>
#include <charconv>
#include <filesystem>

#include "base/text.hpp"
#include "game/io/served_files.hpp"
#include "rerun/files/places.hpp"
#include "rerun/source/log_cursor.hpp"

namespace tickrec::rerun {
namespace {

namespace fs = std::filesystem;
using enum game::ServedFile::Kind;

// A game that keeps what it has made of a file goes by this.
constexpr int64_t kLaterNs = 1'000'000'000;

// Gives the first step whose readings it has seen, besides set-up's.
Step read_log(Recording& recording, Step last, RoomFiles& room) {
  for (const BytesView readings : recording.set_up().whole()) room.note(Step(0), readings);
  const StepRange kept = recording.runnable_end_of({Step(0), last});
  LogCursor log(recording, recording.plan(kept));
  for (Step step = std::max(kept.first, Step(1)); step <= last; ++step) {
    room.note(step, log.at(step).readings);
    log.forget_before(step);
  }
  return kept.first;
}

std::multiset<double> numbers_in(BytesView text) {
  std::multiset<double> numbers;
  for (const char* next = text.begin(); next != text.end();) {
    double number = 0;
    const bool may_start = *next == '-' || (*next >= '0' && *next <= '9');
    const auto [end, error] =
        may_start ? std::from_chars(next, text.end(), number) : std::from_chars_result{next};
    if (end != next && error == std::errc() && number == number) numbers.insert(number);
    next = std::max(end, next + 1);
  }
  return numbers;
}

Bytes entry_of(std::string_view name, unsigned char type) {
  return static_cast<char>(type) + Bytes(name) + '\0';
}

class Placer {
 public:
  explicit Placer(const RoomFiles& room) : room_(room) {}

  void place(const std::string& path, const GivenFile& given, bool is_named) {
    if (!paths_.insert(path).second)
      fail(Cause::kInvalid, "{} is given twice, so leave one out", printable(path));
    const auto found = room_.namesakes().find(path);
    const RoomFiles::File* const file = found != room_.namesakes().end() ? &found->second : nullptr;
    if (file != nullptr && !can_replace(path, *file, given, is_named)) return;
    game::ServedFile served{kChanged, path, spellings_of(path, file), new_status(path, S_IFREG),
                            given.bytes};
    if (file != nullptr && file->status) served.status = *file->status;
    served.status.size = given.bytes.size();
    if (file == nullptr) {
      if (add_to_listings(path, DT_REG) || is_named) placed_.changed.push_back(path);
      (is_named ? placed_.due : unused_).push_back(path);
    } else if (file->unlike.contains(&given) || (is_named && !file->was_read)) {
      served.status.modified_unix_ns += kLaterNs;
      note_change(path, *file, given, is_named);
    } else {
      served.kind = kUnchanged;
      if (is_named) note("{} is as the room read it.", path);
    }
    has_any_fit_ = has_any_fit_ || file != nullptr;
    serve(served);
  }

  bool has_any_fit() const { return has_any_fit_; }

  PlacedFiles finish() && {
    for (const auto& [path, entries] : gained_) {
      const auto listed = room_.listed().find(path);
      const bool is_new = listed == room_.listed().end();
      const Bytes listing = game::merge_listings(
          entries, is_new ? entry_of(".", DT_DIR) + entry_of("..", DT_DIR) : Bytes());
      serve({is_new ? kNewFolder : kNewNames, path,
             spellings_of(path, is_new ? nullptr : &listed->second), new_status(path, S_IFDIR),
             listing});
    }
    if (placed_.changed.empty() && placed_.notes.empty())
      placed_.notes.emplace_back("Of the given files, none is unlike what the room read.");
    if (!unused_.empty()) {
      placed_.notes.push_back(fmt::format("The room never used {} of the given files, such as {}.",
                                          unused_.size(), printable(unused_.front())));
      placed_.hard_link = ungiven_hard_link();
    }
    placed_.served = std::make_shared<const FilesToServe>(std::move(packed_));
    return std::move(placed_);
  }

 private:
  void note(fmt::format_string<std::string> sentence, const std::string& path) {
    placed_.notes.push_back(fmt::format(sentence, printable(path)));
  }

  std::optional<std::string> ungiven_hard_link() const {
    for (const std::string& link : room_.hard_links()) {
      if (std::ranges::none_of(paths_, [&](auto& path) { return room_.are_one_file(link, path); }))
        return link;
    }
    return std::nullopt;
  }

  void serve(const game::ServedFile& file) {
    game::append_served_file(packed_, file);
    if (file.kind != kNewNames)
      placed_.spellings.insert(file.spellings.begin(), file.spellings.end());
  }

  // A folder may have the room's own saves and logs in it.
  bool can_replace(const std::string& path, const RoomFiles::File& file, const GivenFile& given,
                   bool is_named) {
    const bool differs = is_named || file.unlike.contains(&given);
    if (room_.was_written(path) || !file.is_plain) {
      const char* const why = file.is_plain ? "the room writes it" : "the room's is no plain file";
      if (is_named) fail(Cause::kInvalid, "{} cannot be changed, since {}", printable(path), why);
      if (differs && file.was_read)
        note("{} stays as it was recorded, since the room writes it.", path);
      return false;
    }
    const std::optional<std::string> twin = room_.twin_of(path);
    if (twin && differs) {
      fail(Cause::kInvalid,
           "{} cannot be changed, since the room opens {} by the same words, from another working "
           "folder. Have the game open it by its whole path",
           printable(path), printable(*twin));
    }
    return !twin;
  }

  void note_change(const std::string& path, const RoomFiles::File& file, const GivenFile& given,
                   bool is_named) {
    note_use(file.first_step, path);
    placed_.changed.push_back(path);
    if (is_named || file.was_read) placed_.due.push_back(path);
    if (!file.was_found) add_to_listings(path, DT_REG);
    if (file.was_found && !file.was_read) note("The room looked at {}, but never read it.", path);
    const auto before = numbers_in(file.start);
    const auto after = numbers_in(BytesView(given.bytes).substr(0, RoomFiles::kMostBytesKept));
    std::ranges::set_difference(before, after,
                                std::inserter(placed_.old_numbers, placed_.old_numbers.end()));
    std::ranges::set_difference(after, before,
                                std::inserter(placed_.new_numbers, placed_.new_numbers.end()));
  }

  void note_use(Step step, const std::string& path) {
    if (!placed_.first_use || step < placed_.first_use->step) placed_.first_use = {step, path};
  }

  // True if a listing shows that the room lacked it, or a folder that leads to it.
  bool add_to_listings(const fs::path& path, unsigned char type) {
    if (!path.has_relative_path()) return false;
    const fs::path folder = path.parent_path();
    const auto listed = room_.listed().find(folder);
    if (listed == room_.listed().end()) {
      if (!gained_.contains(folder) && !add_to_listings(folder, DT_DIR)) return false;
    } else if (listed->second.names.contains(path.filename().native())) {
      return false;
    } else {
      note_use(listed->second.first_step, folder);
      has_any_fit_ = true;
    }
    gained_[folder] += entry_of(path.filename().native(), type);
    return true;
  }

  // The patch may be the first to use it, and may spell it as the room does one of its folders.
  std::set<std::string> spellings_of(const std::string& path, const RoomFiles::Use* use) const {
    std::set<std::string> spellings{path};
    if (use != nullptr) spellings.insert(use->spellings.begin(), use->spellings.end());
    const std::string relative = fs::path(path).lexically_relative(room_.working_folder());
    const auto is_anothers = [&](const auto& other) {
      return other.second.spellings.contains(relative) && other.first != path;
    };
    if (!room_.has_changed_folder() || std::ranges::none_of(room_.namesakes(), is_anothers))
      spellings.insert(relative);
    return spellings;
  }

  static ingame::FileStatus new_status(const std::string& path, mode_t type) {
    return {.mode = type | (type == S_IFDIR ? 0755U : 0644U),
            .inode = XXH64(path.data(), path.size(), 0) >> 1,
            .links = 1};
  }

  const RoomFiles& room_;
  PlacedFiles placed_;
  Bytes packed_;
  std::set<std::string> paths_;
  std::vector<std::string> unused_;      // Of folders.
  std::map<std::string, Bytes> gained_;  // By folder: entries, in any order.
  bool has_any_fit_ = false;
};

}  // namespace

PlacedFiles place_files(Recording& recording, Step last, const GivenFiles& given, bool has_build) {
  RoomFiles room(given, {});
  const Step first = read_log(recording, last, room);
  if (RoomFiles::OtherNames names = room.find_other_names(); !names.empty())
    read_log(recording, last, room = RoomFiles(given, std::move(names)));
  const std::vector<std::string> folders = folders_for(given, room);
  Placer placer(room);
  for (size_t place = 0; place < given.size(); ++place) {
    for (const GivenFile& file : given[place].files)
      placer.place(path_within(folders[place], file.path), file, !given[place].is_a_folder);
  }
  if (!placer.has_any_fit() && !has_build) {
    const GivenFile& example = given[0].files[0];
    fail(Cause::kInvalid,
         "the room never used {}, in set-up or in {}, so there is nothing to try.{} A file among "
         "the build's assets needs a new build",
         printable((fs::path(given[0].folder) / example.path).native()), StepRange{first, last},
         hint_for(example, room));
  }
  return std::move(placer).finish();
}

}  // namespace tickrec::rerun
