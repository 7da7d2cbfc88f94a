#pragma once

#include <set>
#include <unordered_set>

#include "protocol/object_sender.hpp"
#include "rerun/source/recording.hpp"

namespace tickrec::rerun {

// Where a backup keeps the objects that its marks' files name. Threads may share it.
class BackupContents {
 public:
  enum class Check : uint8_t { kUsual, kThorough };

  virtual ~BackupContents() = default;

  // Returns how many of its files are damaged. What they have then counts as missing.
  virtual size_t check(Check check) = 0;
  virtual bool has_all(const MarkId& mark, const std::vector<ObjectId>& ids) = 0;
  // Fetches what it lacks of the hold, and returns how many bytes that was.
  virtual uint64_t copy(Recording& recording, const format::Hold& hold) = 0;
  // It blocks, and is for one thread.
  virtual protocol::ObjectSource source_of(const MarkId& mark) = 0;
  // A file of the backup's folder has been written or moved.
  virtual void keep(const std::filesystem::path& /*file*/) {}
  // These marks' files are gone, and the others name only `named`.
  virtual void prune(const std::set<MarkId>& gone, const std::unordered_set<ObjectId>& named) = 0;
};

// In the order asked for. Throws kUnavailable.
std::vector<format::Object> fetch_for_backup(Recording& recording, const format::Hold& hold,
                                             std::vector<protocol::Wanted> batch);

// A file for each object, beside the marks' files.
std::unique_ptr<BackupContents> contents_in_folder(const std::filesystem::path& path, bool writes);

}  // namespace tickrec::rerun
