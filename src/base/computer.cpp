#include "base/computer.hpp"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <sstream>

#include "base/files.hpp"

namespace tickrec {
namespace {

constexpr const char* kBootIdFile = "/proc/sys/kernel/random/boot_id";

// Programs parse a boot id as a UUID, so whatever makes one up for a container gives it that form.
bool is_made_up(const std::string& id) {
  constexpr int kDigits = 32;
  return std::ranges::count_if(id, [](unsigned char c) { return std::isxdigit(c) != 0; }) ==
             kDigits &&
         id.find_first_not_of("0123456789abcdefABCDEF-\n") == std::string::npos;
}

// LXC mounts .lxc-boot-id there, and systemd-nspawn a proc-sys-kernel-random-boot-id.
bool is_mounted_by_a_manager() {
  std::ifstream table("/proc/self/mountinfo");
  for (std::string row; std::getline(table, row);) {
    std::string skipped, source, place;
    std::istringstream(row) >> skipped >> skipped >> skipped >> source >> place;
    if (place == kBootIdFile && source.find("-boot-id") != std::string::npos) return true;
  }
  return false;
}

// By systemd's container interface, which most managers follow.
bool has_a_manager() {
  return std::getenv("container") != nullptr || access("/run/host/container-manager", F_OK) == 0 ||
         access("/run/systemd/container", F_OK) == 0;
}

}  // namespace

std::string boot_id() { return read_file(kBootIdFile); }

BootIdSource boot_id_source() {
  struct statfs file_system{};
  if (statfs(kBootIdFile, &file_system) == 0 && file_system.f_type == PROC_SUPER_MAGIC)
    return BootIdSource::kKernel;
  return is_made_up(boot_id()) || has_a_manager() || is_mounted_by_a_manager()
             ? BootIdSource::kContainerManager
             : BootIdSource::kOperator;
}

bool has_computers_host_name() {
  constexpr ino_t kFirstUtsNamespace = 0xEFFFFFFE;
  struct stat names{};
  return stat("/proc/self/ns/uts", &names) != 0 || names.st_ino == kFirstUtsNamespace;
}

}  // namespace tickrec
