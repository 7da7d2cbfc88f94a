#pragma once

#include "recorder/disk/identity.hpp"

namespace tickrec::recorder {

// The disk, for as long as the data folder's path leads to that folder. While its volume is
// unmounted, files would otherwise seem to be lost, and new ones would go to the mount point.
class DataDisk final : public os::Disk {
 public:
  DataDisk(os::Disk& disk, const Identity& identity) : disk_(disk), identity_(identity) {}

  std::shared_ptr<os::File> open(const os::Path& path, IfMissing if_missing) override {
    std::shared_ptr<os::File> file = in_place().open(path, if_missing);
    identity_.require_in_place();
    return file;
  }
  // No other folder has these names, so a file that is found needs no check.
  std::shared_ptr<os::File> open_to_read(const os::Path& path) override {
    try {
      return disk_.open_to_read(path);
    } catch (const Error& error) {
      if (error.cause() != Cause::kNotFound) throw;
      return in_place().open_to_read(path);
    }
  }
  std::vector<std::string> list(const os::Path& folder) override { return in_place().list(folder); }
  void make_folder(const os::Path& folder) override { in_place().make_folder(folder); }
  void remove(const os::Path& path) override { in_place().remove(path); }
  void rename(const os::Path& from, const os::Path& to) override { in_place().rename(from, to); }
  os::Task<> sync_folder(os::Path folder) override {
    co_await in_place().sync_folder(std::move(folder));
  }
  uint64_t free_bytes(const os::Path& folder) override { return in_place().free_bytes(folder); }

 private:
  os::Disk& in_place() {
    identity_.require_in_place();
    return disk_;
  }

  os::Disk& disk_;
  const Identity& identity_;
};

}  // namespace tickrec::recorder
