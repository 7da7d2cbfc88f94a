#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "os/task.hpp"

namespace tickrec::os {

using Path = std::filesystem::path;

// An open file. It stays usable after it is removed. All but sync() block, and may also be called
// from offloaded work. Failures throw kDiskFull or kSystem, or kDamaged if the device cannot
// give what is read.
class File {
 public:
  virtual ~File() = default;

  virtual uint64_t size() = 0;
  // Shorter than `size` only at the end of the file.
  virtual Bytes read(uint64_t offset, size_t size) = 0;
  // Until sync() returns, a power loss may keep any part of it, or none.
  virtual void write(uint64_t offset, BytesView bytes) = 0;
  virtual void truncate(uint64_t size) = 0;
  // Takes the space now, growing the file with zeros, so that writing there cannot find a full
  // disk.
  virtual void allocate(uint64_t offset, uint64_t size) = 0;
  // Gives the space back. It then reads as zeros.
  virtual void discard(uint64_t offset, uint64_t size) = 0;
  // Starts writing a range to the device without waiting, so that a later sync() is short.
  virtual void start_writeback(uint64_t offset, uint64_t size) = 0;
  // Drops the range's clean cached pages, so that the next read comes from the device. A size of
  // 0 reaches to the end.
  virtual void forget_cached(uint64_t offset, uint64_t size) = 0;
  // Makes earlier writes durable. If it throws they may be gone, even if a later sync() succeeds.
  virtual Task<> sync() = 0;
  // How long the device took over the sync that ended last, without any wait for a thread or a
  // core. Nothing, if that is not known.
  virtual std::optional<std::chrono::nanoseconds> time_of_last_sync() const { return std::nullopt; }
  // False if another process has the lock. It ends when the file is closed.
  virtual bool try_lock() = 0;
  // Whether it is known to have no name any more.
  virtual bool is_removed() { return false; }
};

class Disk {
 public:
  enum class IfMissing : uint8_t { kFail, kCreate };

  virtual ~Disk() = default;

  // For reading and writing. A missing file is kNotFound.
  virtual std::shared_ptr<File> open(const Path& path, IfMissing if_missing) = 0;
  // It works on a disk that has gone read-only. Throws kNotFound, or as File::read().
  virtual std::shared_ptr<File> open_to_read(const Path& path) = 0;
  // Whether open_to_read() would fail for want of permission.
  virtual bool is_forbidden(const Path&) { return false; }
  // The names of a folder's files, sorted.
  virtual std::vector<std::string> list(const Path& folder) = 0;
  virtual void make_folder(const Path& folder) = 0;
  // Removing what is missing does nothing.
  virtual void remove(const Path& path) = 0;
  virtual void rename(const Path& from, const Path& to) = 0;
  // Makes the folder's creations, removals and renames durable.
  virtual Task<> sync_folder(Path folder) = 0;
  virtual uint64_t free_bytes(const Path& folder) = 0;
};

}  // namespace tickrec::os
