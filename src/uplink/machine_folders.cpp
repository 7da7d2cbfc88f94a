#include "uplink/machine_folders.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include "format/object.hpp"
#include "protocol/press_lock.hpp"

namespace tickrec::uplink {
namespace {

constexpr std::string_view kOnDisk = "/var/tmp";  // It outlasts a reboot.
constexpr std::string_view kInMemory = "/dev/shm";
constexpr std::string_view kPrefix = "tickrec-";

os::Path folder_of(uid_t user, const os::Path& shared) {
  return shared / fmt::format("{}{}", kPrefix, user);
}

// Empty if it cannot be made, or if someone else has made it.
os::Path private_folder_in(const os::Path& shared) {
  os::Path folder = folder_of(geteuid(), shared);
  mkdir(folder.c_str(), 0700);
  struct stat status{};
  const bool is_private = lstat(folder.c_str(), &status) == 0 && S_ISDIR(status.st_mode) &&
                          status.st_uid == geteuid() && (status.st_mode & 077) == 0;
  return is_private ? folder : os::Path();
}

std::vector<os::Path> other_users_folders_in(const os::Path& shared) {
  std::vector<os::Path> folders;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(shared, ignored)) {
    struct stat status{};
    if (lstat(entry.path().c_str(), &status) == 0 && S_ISDIR(status.st_mode) &&
        status.st_uid != geteuid() && entry.path() == folder_of(status.st_uid, shared))
      folders.push_back(entry.path());
  }
  return folders;
}

os::Path name_of_spare(const os::Path& folder) {
  return "spare-" + format::object_id(absolute(folder).native()).hex().substr(0, 16);
}

// Whether it could be made, or written to if it is there.
bool is_usable(os::Path folder) {
  while (access(folder.c_str(), F_OK) != 0 && errno == ENOENT && folder.has_relative_path())
    folder = folder.parent_path();
  return access((folder / ".").c_str(), W_OK | X_OK) == 0;
}

}  // namespace

void choose_folders(const protocol::Settings& settings, UplinkOptions& options) {
  const os::Path on_disk = private_folder_in(kOnDisk);
  const os::Path in_memory = private_folder_in(kInMemory);
  options.cache = protocol::uplinks_cache(settings.cache);
  const os::Path& parent_of_spares = on_disk.empty() ? in_memory : on_disk;
  if (!options.cache.empty() && !is_usable(absolute(options.cache)) && !parent_of_spares.empty())
    options.cache = parent_of_spares / name_of_spare(options.cache);
  if (settings.unsent.empty()) return;

  const os::Path named = absolute(settings.unsent);
  for (const os::Path& parent : {on_disk, in_memory}) {
    if (!parent.empty()) options.spare_unsent.push_back(parent / name_of_spare(named));
  }
  if (!in_memory.empty()) options.volatile_unsent = options.spare_unsent.back();
  // One that can be read may still have sessions to send.
  std::error_code error;
  std::ignore = std::filesystem::directory_iterator(named, error);
  if (!error || is_usable(named) || options.spare_unsent.empty()) {
    options.unsent = named;
  } else {
    options.unsent = options.spare_unsent.front();
    options.spare_unsent.erase(options.spare_unsent.begin());
  }
  options.rescue_folders = options.spare_unsent;
  options.rescue_folders.insert(options.rescue_folders.begin(), options.unsent);
  options.unsent_index = on_disk;
  options.presence = in_memory;
}

std::vector<os::Path> other_users_indexes() { return other_users_folders_in(kOnDisk); }

std::vector<os::Path> other_users_presence() {
  std::vector<os::Path> folders = other_users_folders_in(kInMemory);
  std::erase_if(folders, std::not_fn(may_enter));
  return folders;
}

bool may_enter(const os::Path& folder) { return access(folder.c_str(), R_OK | X_OK) == 0; }

}  // namespace tickrec::uplink
