#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "game/io/first_files.hpp"
#include "game/io/sparse_bytes.hpp"
#include "game/runtime/exchange.hpp"

namespace tickrec::game {

// The disk in steps that no room has played, as far as it follows from what the recording has shown
// and what the game has done since. It answers where the recording cannot, so that a game may read
// back what it writes. It says nothing of a file that others change, that the recording has
// contradicted, or that may have a second path.
class KnownFiles {
 public:
  using Handle = ingame::FileHandle;
  struct Answer {
    int error = 0;
    Bytes bytes;
  };

  explicit KnownFiles(FirstFiles first) : first_(std::move(first)) {}
  const FirstFiles& first() const { return first_; }
  // For a world that is restored where the recorded steps start, and not created.
  void start_as_recorded();
  void set_time(int64_t unix_ns) { now_ns_ = unix_ns; }

  // What the game has been told. With a file, the reading is of that and not of its path.
  void learn(const Reading& reading, const Handle* file = nullptr);

  // ---- What it has done ----
  void note_working_folder(std::string_view path);
  void note_link(BytesView path, BytesView targets) { first_.note_link(path, targets); }
  void note_open(std::string_view path, const Handle& file, unsigned permissions);
  void note_duplicate(std::string_view path, const Handle& file, int32_t original_slot);
  void note_close(const Handle& file) { opened_.erase(file.slot); }
  // With no offset, it appends. With no bytes, it has written some that are not known.
  void note_write(std::string_view path, const Handle& file, std::optional<uint64_t> offset,
                  std::optional<BytesView> bytes);
  // As that, but it leaves out what lies past the file's end.
  void note_overwrite(std::string_view path, const Handle& file, uint64_t offset, BytesView bytes);
  void note_size(std::string_view path, const Handle& file, uint64_t size);
  void note_mode(std::string_view path, const Handle* file, unsigned permissions);
  void note_folder(std::string_view path, unsigned permissions);
  void note_lock(std::string_view path, const Handle& file, bool holds) {
    find_open(path, file).holds_lock = holds;
  }
  void note_removal(std::string_view path);
  void note_rename(std::string_view path, std::string_view new_path);

  // Whether another process, or another of the game's descriptors, may hold a lock on it.
  bool may_be_locked(std::string_view path, const Handle& file);

  // ---- Each gives nothing if that is not known. An error is an errno, or 0. ----
  std::optional<bool> exists(std::string_view path);
  std::optional<bool> has_folder_for(std::string_view path);
  std::optional<int> error_of_rename(std::string_view path, std::string_view new_path);
  std::optional<int> error_of_open(std::string_view path, int flags);
  std::optional<int> error_of_access(std::string_view path, int wanted);
  std::optional<int> error_of_removal(std::string_view path, int flags);
  // As MachineFiles has them.
  std::optional<Answer> status(std::string_view path, const Handle* file);
  std::optional<Answer> list(std::string_view path);
  std::optional<Bytes> read(std::string_view path, const Handle& file, uint64_t offset,
                            uint64_t size, std::optional<char> last);

 private:
  struct File {
    std::optional<bool> exists;
    bool is_doubted = false;
    bool is_new = false;          // The game made it in these steps.
    ingame::FileStatus status{};  // Its mode and its inode are 0 until they are known.
    std::optional<uint64_t> size;
    SparseBytes bytes;
    std::map<std::string, std::shared_ptr<File>, std::less<>> entries;
    bool has_all_entries = false;
    // Types by hash, of the entries that the game has not met: see folder_names.hpp.
    std::optional<std::map<uint64_t, unsigned char>> names;
  };
  // Paths from different roots, which are "/", "." and those above it, may lead to one file.
  struct Place {
    std::shared_ptr<File> file;
    std::shared_ptr<File> folder;  // Null for a root.
    std::string root, name, folder_name;
    bool is_below_doubt = false;
    bool holds_lock = false;  // Of an open file.
  };

  Place find(std::string_view path);
  // The same, to answer the game. If it has not met the file, its folder's names may tell.
  Place look_for(std::string_view path);
  // Something has been found at the path, so they are there.
  void learn_folders_of(std::string_view path);
  Place& find_open(std::string_view path, const Handle& file);
  Place find(std::string_view path, const Handle* file);
  bool was_changed_from_other_root(const std::string& name, const std::string& root) const;
  bool may_differ(const std::string& name, const std::string& root) const;
  // Whether it is known to be there or not.
  bool is_known(const Place& place) const;
  void learn_fact(const Reading& fact);
  void learn_entries(File& folder, BytesView listing);
  void note_change(const Place& place);
  void replace(Place& place, std::shared_ptr<File> file);
  std::shared_ptr<File> new_file(uint64_t type, unsigned permissions, bool is_new) const;
  uint64_t kept_bytes() const { return tally_.use_count() * SparseBytes::kPageBytes; }

  FirstFiles first_;
  bool is_starting_ = false;
  int64_t now_ns_ = 0;
  std::filesystem::path folder_;        // Absolute, or from the first one.
  std::filesystem::path first_folder_;  // Its whole path, once the game has been told that.
  std::map<std::string, std::shared_ptr<File>> roots_;
  std::map<int32_t, Place> opened_;  // By slot.
  // For each name, the roots from which it was changed. A folder's entries go by "/" and its name.
  std::map<std::string, std::set<std::string>> changes_;
  uint64_t next_inode_ = uint64_t{1} << 62;
  SparseBytes::Tally tally_ = std::make_shared<char>();
};

}  // namespace tickrec::game
