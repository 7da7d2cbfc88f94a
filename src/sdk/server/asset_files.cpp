#include "sdk/server/asset_files.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <ctime>

#include "base/fd.hpp"

namespace tickrec::server {
namespace {

constexpr size_t kBlockBytes = 64 << 10;

auto as_pair(const timespec& time) { return std::pair(time.tv_sec, time.tv_nsec); }

// Files are dated by this clock, or later.
timespec file_clock() {
  timespec now{};
  clock_gettime(CLOCK_REALTIME_COARSE, &now);
  return now;
}

bool starts_with(const char* path, BytesView bytes) {
  const Fd file(open(path, O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  for (Bytes block(kBlockBytes, '\0'); !bytes.empty();) {
    const ssize_t count = TEMP_FAILURE_RETRY(read(file.get(), block.data(), block.size()));
    if (count <= 0 || !bytes.starts_with(BytesView(block.data(), count))) return false;
    bytes.remove_prefix(count);
  }
  return true;
}

}  // namespace

AssetFiles::AssetFiles() : started_(file_clock()) { stat(".", &first_folder_); }

bool AssetFiles::has_other_bytes(const char* path, BytesView asset) {
  struct stat file{}, folder{};
  if (stat(path, &file) != 0 || !S_ISREG(file.st_mode)) return false;
  const bool has_stayed = stat(".", &folder) == 0 && folder.st_dev == first_folder_.st_dev &&
                          folder.st_ino == first_folder_.st_ino;
  if (has_stayed && as_pair(file.st_ctim) < as_pair(started_)) return false;
  if (std::cmp_not_equal(file.st_size, asset.size())) return true;

  const Version version{file.st_dev, file.st_ino, file.st_ctim.tv_sec, file.st_ctim.tv_nsec};
  Look& look = looks_[asset.data()];
  if (look.version == version) return look.differs;
  // A second change within the clock's tick would get the same date.
  const bool has_settled = as_pair(file.st_ctim) < as_pair(file_clock());
  look = {has_settled ? version : Version(), !starts_with(path, asset)};
  return look.differs;
}

}  // namespace tickrec::server
