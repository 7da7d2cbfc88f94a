#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/limits.hpp"
#include "os/task.hpp"

namespace tickrec::cold {

// Named files in an S3 bucket, a folder or a simulation. A name has parts, with '/' between them.
//
// A call that returns has taken effect, durably, and every later call from any machine sees that.
// One that throws or is cancelled may still take effect, at any later time. Each ends by itself,
// with kUnavailable if there was no answer.
class Bucket {
 public:
  static constexpr uint64_t kMostFileBytes = 32 * limits::kMiB;
  enum class IfThere : uint8_t { kReplace, kLeave };

  virtual ~Bucket() = default;

  // Nothing, only if the bucket says that it has no such file.
  virtual os::Task<std::optional<Bytes>> get(std::string name) = 0;
  virtual os::Task<bool> has(std::string name) = 0;
  // A reader sees all of it, or none.
  virtual os::Task<> put(std::string name, Bytes content, IfThere if_there) = 0;
  // Removing what is missing does nothing.
  virtual os::Task<> remove(std::string name) = 0;
  // The last parts of the files and folders that are directly in `folder`, in order, from the first
  // after `after`. There are fewer than `limit` only if there are no more.
  virtual os::Task<std::vector<std::string>> list(std::string folder, std::string after,
                                                  size_t limit) = 0;
};

}  // namespace tickrec::cold
