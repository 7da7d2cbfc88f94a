#pragma once

#include <optional>
#include <vector>

#include "base/fd.hpp"
#include "os/disk.hpp"

namespace tickrec::uplink {

// The folder of one session's parts. It lies beside that session's rescue files and unsent copies,
// and stays for as long as any of those is there, or any process has one of these.
class PartFolder {
 public:
  // In the first of `parents` that takes it, if any does.
  static std::optional<PartFolder> make(const std::vector<os::Path>& parents,
                                        int64_t started_unix_ms);
  // Nothing if it has gone.
  static std::optional<PartFolder> open(const os::Path& path);

  const os::Path& path() const { return path_; }

 private:
  PartFolder(os::Path path, Fd lock) : path_(std::move(path)), lock_(std::move(lock)) {}

  os::Path path_;
  Fd lock_;
};

// Removes those of `parents` that need not stay. `parents` must be all that a session's files can
// be in. It never fails.
void remove_unused_part_folders(const std::vector<os::Path>& parents);

}  // namespace tickrec::uplink
