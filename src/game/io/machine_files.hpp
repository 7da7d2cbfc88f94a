#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/bytes.hpp"
#include "base/fd.hpp"
#include "base/readings.hpp"
#include "game/io/former_folders.hpp"
#include "game/runtime/exchange.hpp"

namespace tickrec::game {

// Does to this machine's files what a live game asks. It never throws for the disk's sake.
class MachineFiles {
 public:
  using Handle = ingame::FileHandle;
  struct Result {
    int error = 0;
    Bytes bytes;
  };

  FormerFolders& former_folders() { return former_; }

  Result open(const char* path, const Handle& file, unsigned permissions);
  // Gives a descriptor that is the caller's, or a negative errno.
  int open_for_process(const char* path, int flags, unsigned permissions);
  // The world that this room starts from has it open. It is opened here once that is needed.
  void inherit(const char* path, const Handle& file);
  void duplicate(const char* path, const Handle& file, int32_t original_slot);
  void close(const Handle& file) {
    opened_.at(file.slot) = {};
    identified_.erase(file.slot);
  }
  void write(const char* path, const Handle& file, uint64_t offset, BytesView bytes);
  // Leaves out what lies past the file's end.
  void overwrite(const char* path, const Handle& file, uint64_t offset, BytesView bytes);
  void copy(const ingame::CopySource& source, const char* path, const Handle& file, uint64_t offset,
            uint64_t size);
  void resize(const char* path, const Handle& file, uint64_t size);
  // Gives the first error of any write since the last time, if there was one.
  // Any thread may run the result, while the file is open.
  std::function<Result()> prepare_sync(const char* path, const Handle& file);
  // The game has renamed it.
  void follow(const char* path, const Handle& file);
  // Where an open folder is, if its path no longer leads to it.
  std::optional<std::string> new_path_of(const char* path, const Handle& folder);
  Result change_mode(const char* path, const Handle* file, unsigned permissions);
  Result access(const char* path, int wanted) const;
  Result make_folder(const char* path, unsigned permissions);
  Result remove(const char* path, int flags);
  Result rename(const char* path, const char* new_path);
  Result make_link(const char* path, const char* target, bool is_hard);
  Result change_folder(const char* path);
  Result lock(const char* path, const Handle& file, int operation);
  // The bytes are the LockedRange that fcntl() gives back.
  Result lock_range(const char* path, const Handle& file, int command, ingame::LockedRange range);
  Result read(const char* path, const Handle& file, uint64_t offset, uint64_t size);
  Result read_open(const Handle& file, uint64_t offset, uint64_t size);
  // With no file, it gives random bytes.
  Result read_device(const char* path, const Handle* file, uint64_t size);
  // As Request::kList has it, in the order of the names.
  Result list(const char* path, const Handle& folder);
  // The bytes are a folder_names::Entry for each name. It fails if there are hundreds.
  Result names_in(const char* folder) const;
  // The bytes are a FileStatus.
  Result status(const char* path, const Handle* file, bool follows_links);
  Result status_of_open(const Handle& file);
  // The same, but the size is where the last append through this descriptor ended.
  Result status_after_append(const char* path, const Handle& file);
  // Whether it is a symbolic or a hard link. One to a device or a pipe does not count.
  bool is_link(const char* path) const;
  // The target of each symbolic link on the way to a plain file, with two slashes after it. Empty
  // if the path leads to anything else, or to a file that has hard links.
  std::string names_behind_link(const char* path) const;
  // A world may remember the device and the inode of a file that it has open to change, as SQLite
  // does. This gives a reading for each, and the next takes one of the recorded room's.
  void for_each_identity(const auto& visit) const {
    for (const auto& [slot, file] : identified_)
      visit(Reading{ReadingKind::kFact, file.path, kIdentityFact, static_cast<uint64_t>(slot), 0,
                    file.identity});
  }
  void take_over_identity(const Reading& any);
  // Of a system call that gives nothing else.
  static Result outcome(int64_t returned);

 private:
  // Where a file is before it is opened, and after.
  struct Places {
    std::string before, after;
  };
  Places places_to_open(const char* path, int flags);

  struct Opened {
    std::string path;
    int32_t flags = 0;
    Fd fd;
    uint64_t number = 0;  // A duplicate has its original's.
    int write_error = 0;
    bool is_own = false;         // It is known not to be of a former room's file.
    std::string inherited_path;  // Until it is opened.
    bool starts_at_end = false;
    bool awaits_writer = false;  // If it is a pipe, its open would have.
  };

  struct Identified {
    std::string path;
    Bytes identity;
  };
  static constexpr auto kIdentityFact = static_cast<uint64_t>(ingame::Fact::kIdentity);

  // A room that took a world over has files open that this process has not.
  int descriptor(const char* path, const Handle& file);
  int own_descriptor(const char* path, const Handle& file);
  // The file is about to lose this name, by which they could no longer be opened.
  void open_inherited_at(const char* path);
  void move_readers(const std::string& original, const std::string& copy);

  FormerFolders former_;
  std::array<Opened, Handle::kCount> opened_;
  std::map<int32_t, Identified> identified_;  // By slot.
  uint64_t opened_count_ = 0;
  // The game has changed a file's. Duplicates share them, so no slot knows what they are now.
  bool sets_flags_ = false;
};

}  // namespace tickrec::game
