#include "load/disk_fault.hpp"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mount.h>

#include <algorithm>

#include "base/files.hpp"
#include "load/child.hpp"

namespace tickrec::load {
namespace {

namespace fs = std::filesystem;

// EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH, with which file systems' own tests cut power.
constexpr unsigned long kShutDown = _IOR('X', 125, uint32_t);
constexpr uint32_t kWithoutFlushing = 2;

std::vector<fs::path> files_in(const fs::path& folder) {
  std::vector<fs::path> files;
  std::error_code gone;
  for (fs::recursive_directory_iterator entry(folder, gone); entry != fs::end(entry);
       entry.increment(gone)) {
    if (entry->is_regular_file(gone)) files.push_back(*entry);
  }
  std::ranges::sort(files);
  return files;
}

}  // namespace

Volume::Volume(fs::path mount_point, uint64_t bytes)
    : mount_point_(std::move(mount_point)), image_(mount_point_.string() + ".ext4") {
  fs::create_directories(mount_point_);
  write_file(image_, "");
  fs::resize_file(image_, bytes);
  run_tool({"mkfs.ext4", "-q", "-b", "4096", "-m", "0", "-E", "lazy_journal_init=1", image_});
  mount();
}

Volume::~Volume() {
  umount2(mount_point_.c_str(), MNT_DETACH);
  std::error_code ignored;
  fs::remove(image_, ignored);
}

void Volume::mount() {
  // A late commit, so that nothing is saved by the luck of the file system's own timer.
  run_tool({"mount", "-o", "loop,commit=300,noinit_itable,noauto_da_alloc", image_, mount_point_});
  powered_ = true;
}

void Volume::cut_power() {
  if (!std::exchange(powered_, false)) return;
  const Fd root(open(mount_point_.c_str(), O_RDONLY | O_CLOEXEC), "open a recorder's volume");
  if (ioctl(root.get(), kShutDown, &kWithoutFlushing) != 0) fail_errno("cut a volume's power");
}

void Volume::restore_power() {
  if (powered_) return;
  run_tool({"umount", mount_point_});
  mount();
}

void corrupt_files(const fs::path& folder, Draws draws) {
  constexpr auto kStride = static_cast<off_t>(kMb);
  for (const fs::path& path : files_in(folder)) {
    const Fd file(open(path.c_str(), O_RDWR | O_CLOEXEC));
    const off_t size = file ? lseek(file.get(), 0, SEEK_END) : 0;
    for (off_t start = 0; start < size; start += kStride) {
      const off_t offset = start + static_cast<off_t>(draws.below(std::min(kStride, size - start)));
      uint8_t byte = 0;
      if (pread(file.get(), &byte, 1, offset) != 1) break;
      byte = ~byte;
      if (pwrite(file.get(), &byte, 1, offset) != 1) fail_errno("damage " + path.string());
    }
  }
}

void copy_folder(const fs::path& from, const fs::path& to) {
  fs::remove_all(to);
  fs::create_directories(to);
  for (const fs::path& file : files_in(from)) {
    const fs::path copy = to / file.lexically_relative(from);
    fs::create_directories(copy.parent_path());
    std::error_code error;
    fs::copy_file(file, copy, error);
    if (error && fs::exists(file))
      fail(Cause::kSystem, "could not copy {}: {}", file.string(), error.message());
  }
}

void sync_file_system(const fs::path& folder) {
  const Fd handle(open(folder.c_str(), O_RDONLY | O_CLOEXEC), "open " + folder.string());
  if (syncfs(handle.get()) != 0) fail_errno("sync " + folder.string());
}

}  // namespace tickrec::load
