#include "sdk/room/game_file.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include "base/bytes.hpp"
#include "base/limits.hpp"
#include "base/text.hpp"

namespace tickrec::room {
namespace {

constexpr size_t kBlockBytes = 64 * limits::kKiB;

}  // namespace

GameFile::GameFile(std::string path)
    : path_(std::move(path)), file_(open(path_.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK)) {
  struct stat status{};
  if (fstat(fd(), &status) != 0 || !S_ISREG(status.st_mode) ||
      std::cmp_greater(status.st_size, limits::kBuildBytes))
    return;
  XXH3_state_t state;
  XXH3_64bits_reset(&state);
  Bytes block(kBlockBytes, '\0');
  while (const ssize_t count = TEMP_FAILURE_RETRY(read(fd(), block.data(), block.size()))) {
    if (count < 0) fail_errno("read " + printable(path_));
    XXH3_64bits_update(&state, block.data(), count);
  }
  digest_ = XXH3_64bits_digest(&state);
}

void GameFile::require_still_at_path() const {
  struct stat opened{};
  struct stat named{};
  if (fstat(fd(), &opened) != 0 || stat(path_.c_str(), &named) != 0 ||
      opened.st_dev != named.st_dev || opened.st_ino != named.st_ino) {
    fail(Cause::kUnavailable, "{} was replaced while it was being loaded; open the room again",
         printable(path_));
  }
}

}  // namespace tickrec::room
