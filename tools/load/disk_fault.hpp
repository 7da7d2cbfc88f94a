#pragma once

#include <cstdint>
#include <filesystem>

#include "load/layout.hpp"

namespace tickrec::load {

// A real ext4 file system on a loop device, whose power can be cut. Needs root, and a mount
// namespace of the driver's own so that the mount ends with it.
class Volume {
 public:
  Volume(std::filesystem::path mount_point, uint64_t bytes);
  Volume(const Volume&) = delete;
  ~Volume();

  // From now on nothing reaches the device: what was not synced is lost.
  void cut_power();
  // Mounts what the device has, if the power was cut. Whatever used it must have ended.
  void restore_power();

 private:
  void mount();

  std::filesystem::path mount_point_;
  std::filesystem::path image_;
  bool powered_ = false;
};

// Inverts one random byte in each started MB of each file.
void corrupt_files(const std::filesystem::path& folder, Draws draws);
// Makes `to` a copy of `from`, passing over files that vanish meanwhile.
void copy_folder(const std::filesystem::path& from, const std::filesystem::path& to);
void sync_file_system(const std::filesystem::path& folder);

}  // namespace tickrec::load
