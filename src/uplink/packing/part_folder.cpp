#include "uplink/packing/part_folder.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/files.hpp"
#include "base/log.hpp"

namespace tickrec::uplink {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = ".parts-";
constexpr size_t kTimeDigits = 13;

Fd lock_folder(const os::Path& path, int how) {
  Fd folder(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  const bool is_locked = folder && TEMP_FAILURE_RETRY(flock(folder.get(), how)) == 0;
  return is_locked && names_open_file(path, folder.get()) ? std::move(folder) : Fd();
}

// Throws, since a folder that cannot be read may have anything.
std::vector<os::Path> entries_of(const std::vector<os::Path>& parents) {
  std::vector<os::Path> paths;
  for (const os::Path& parent : parents) {
    if (std::error_code no_folder; !fs::is_directory(parent, no_folder)) continue;
    std::ranges::copy(fs::directory_iterator(parent), std::back_inserter(paths));
  }
  return paths;
}

// All of a session's files are named by the time of its start, whatever else they are named by.
bool is_of_same_session(const os::Path& file, const os::Path& part_folder) {
  const std::string time = part_folder.filename().native().substr(kPrefix.size(), kTimeDigits + 1);
  const std::string name = file.filename();
  return name.starts_with(time) || name.starts_with("." + time);
}

}  // namespace

std::optional<PartFolder> PartFolder::make(const std::vector<os::Path>& parents,
                                           int64_t started_unix_ms) {
  for (const os::Path& parent : parents) {
    if (std::error_code failed; fs::create_directories(parent, failed))
      chmod(parent.c_str(), S_IRWXU);
    // Another process may remove it before it is locked.
    for (std::string path;;) {
      path = parent / fmt::format("{}{:0{}}-XXXXXX", kPrefix, started_unix_ms, kTimeDigits);
      if (mkdtemp(path.data()) == nullptr) break;
      if (std::optional<PartFolder> made = open(path)) return made;
      if (rmdir(path.c_str()) == 0 || errno != ENOENT) break;
    }
  }
  return std::nullopt;
}

std::optional<PartFolder> PartFolder::open(const os::Path& path) {
  Fd lock = lock_folder(path, LOCK_SH);
  if (!lock) return std::nullopt;
  return PartFolder(path, std::move(lock));
}

void remove_unused_part_folders(const std::vector<os::Path>& parents) try {
  const auto has_session = [](const os::Path& folder, const std::vector<os::Path>& entries) {
    return std::ranges::any_of(
        entries, [&](const os::Path& file) { return is_of_same_session(file, folder); });
  };
  const std::vector<os::Path> entries = entries_of(parents);
  for (const os::Path& folder : entries) {
    if (!folder.filename().native().starts_with(kPrefix) || has_session(folder, entries)) continue;
    // Another user's session may be in a spare folder of that user's.
    if (struct stat status{}; lstat(folder.c_str(), &status) != 0 || status.st_uid != geteuid())
      continue;
    // Its last user may have written a file since the listing, or another one renamed a file in it.
    const Fd lock = lock_folder(folder, LOCK_EX | LOCK_NB);
    if (std::error_code gone; lock && !has_session(folder, entries_of(parents)))
      fs::remove_all(folder, gone);
  }
} catch (const fs::filesystem_error& error) {
  log::debug("unused parts not removed", "error", error.what());
}

}  // namespace tickrec::uplink
