#pragma once

#include <map>
#include <optional>
#include <set>
#include <tuple>

#include "base/readings.hpp"
#include "base/step.hpp"
#include "game/runtime/exchange.hpp"
#include "rerun/files/given_files.hpp"

namespace tickrec::rerun {

// What a room's log shows of the files that might be the given ones. Paths are from the root of the
// room's machine. Its memory grows with the paths that the room used, and not with the log.
class RoomFiles {
 public:
  static constexpr size_t kMostBytesKept = 1 << 20;  // Of each file's start.

  struct Use {
    Step first_step;
    std::set<std::string> spellings;  // As the game wrote it, made plain.
  };
  struct File : Use {
    bool was_found = false;
    bool was_read = false;
    bool was_opened_to_write = false;
    bool is_plain = true;
    std::optional<ingame::FileStatus> status;  // The first, with the last time of change.
    std::set<const GivenFile*> unlike;         // Some answer would be another with these.
    Bytes start;                               // As far as it was first read in one piece.
  };
  struct Folder : Use {
    std::set<std::string, std::less<>> names;  // That each of its listings had.
  };

  // By path: the namesakes that are the same file, as through a link or after a folder has moved.
  using OtherNames = std::map<std::string, std::set<std::string>>;

  // `given` must outlive it. What the room did by one name counts for its `other_names` too.
  RoomFiles(const GivenFiles& given, OtherNames other_names);

  // In order, with set-up's as step 0. Throws kDamaged.
  void note(Step step, BytesView packed_readings);

  OtherNames find_other_names() const;
  bool are_one_file(const std::string& path, const std::string& other) const;

  // Only those that have a given file's name.
  const std::map<std::string, File>& namesakes() const { return namesakes_; }
  const std::map<std::string, Folder>& listed() const { return listed_; }
  // Those that something was looked for in.
  const std::set<std::string>& folders() const { return folders_; }
  // A few that it read, for a message.
  const std::set<std::string>& examples() const { return examples_; }
  // Files that have a name besides this one, which the room may never have used.
  const std::set<std::string>& hard_links() const { return hard_links_; }
  const std::string& working_folder() const { return working_folder_; }
  bool has_changed_folder() const { return has_changed_folder_; }
  bool was_written(const std::string& path) const;
  // Another of the namesakes that the game wrote in the same way, in another working folder.
  std::optional<std::string> twin_of(const std::string& path) const;

 private:
  void note_reading(Step step, const Reading& reading);
  void note_link(const std::string& path, BytesView targets);
  void note_file(File& file, const std::string& path, const Reading& reading) const;
  void note_listing(Step step, const std::string& path, const std::string& spelling,
                    BytesView listing);

  std::multimap<std::string_view, const GivenFile*> by_name_;
  OtherNames other_names_;
  // By device, inode, size and time of change. An inode alone may pass to another file.
  std::map<std::tuple<uint64_t, uint64_t, uint64_t, int64_t>, std::set<std::string>> by_identity_;
  OtherNames link_targets_;
  std::string working_folder_ = "/";
  bool has_changed_folder_ = false;
  std::map<std::string, File> namesakes_;
  std::map<std::string, Folder> listed_;
  std::set<std::string> folders_, examples_, hard_links_;
  std::set<std::string, std::less<>> written_names_;
  std::set<std::string> renames_;  // Of namesakes: both paths, as a reading joins them.
};

std::string_view last_part_of(std::string_view path);
// Whether `end` is the last parts of `path`. An empty one is, and a whole one only of itself.
bool is_end_of(std::string_view end, std::string_view path);
std::string path_within(const std::string& folder, std::string_view path);

}  // namespace tickrec::rerun
