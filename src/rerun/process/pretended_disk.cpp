#include "rerun/process/pretended_disk.hpp"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <climits>
#include <string_view>

namespace tickrec::rerun::pretended_disk {
namespace {

int sink = -1, zeros = -1;
int folder = -1;  // The sandbox lists no names in it.

// Each is the hash of a path, with its type in place of some bits, or 0. Of two that fall in one
// place the later stays, which a logger's few names hardly ever do.
std::array<std::atomic<uint64_t>, 1 << 16> names;
constexpr uint64_t kTypeBits = S_IFMT;
constexpr std::string_view kOwnProgram = "proc/self/exe";

// The working folder is the root.
std::string_view from_root(std::string_view path) {
  while (path.starts_with('/') || path.starts_with("./")) path.remove_prefix(1);
  while (path.ends_with('/')) path.remove_suffix(1);
  return path == "." ? "" : path;
}

uint64_t hash_of(const char* path) { return std::hash<std::string_view>()(from_root(path)); }
std::atomic<uint64_t>& place_of(const char* path) { return names[hash_of(path) % names.size()]; }

// 0 if there is nothing of that name.
mode_t type_of(const char* path) {
  if (from_root(path).empty() || from_root(path) == "tmp") return S_IFDIR;
  if (from_root(path) == kOwnProgram) return S_IFLNK;
  const uint64_t name = place_of(path);
  return (name & ~kTypeBits) == (hash_of(path) & ~kTypeBits) ? name & kTypeBits : 0;
}

void make(const char* path, mode_t type) { place_of(path) = (hash_of(path) & ~kTypeBits) | type; }

}  // namespace

void prepare() {
  sink = ::open("/dev/null", O_RDWR | O_CLOEXEC);
  zeros = ::open("/dev/zero", O_RDWR | O_CLOEXEC);
  folder = ::open("/dev", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
}

int64_t resize(int fd, int64_t size) {
  struct stat found{};
  if (syscall(SYS_fstat, fd, &found) != 0 || !S_ISCHR(found.st_mode)) return -EPERM;
  return syscall(SYS_dup2, size > 0 ? zeros : sink, fd) >= 0 ? 0 : -EBADF;
}

int64_t open(const char* path, int flags) {
  const bool writes = (flags & O_ACCMODE) != O_RDONLY || (flags & O_CREAT) != 0;
  if (!writes && type_of(path) == 0) return -EACCES;
  if (writes) make(path, S_IFREG);
  const int64_t fd = syscall(SYS_dup, type_of(path) == S_IFDIR ? folder : sink);
  return fd >= 0 ? fd : -EMFILE;
}

int64_t status(const char* path, struct stat* out) {
  const mode_t type = type_of(path);
  if (type == 0) return -ENOENT;
  *out = {};
  out->st_ino = hash_of(path);
  out->st_nlink = 1;
  out->st_mode = type | S_IRWXU;
  return 0;
}

int64_t make_folder(const char* path) {
  if (type_of(path) != 0) return -EEXIST;
  make(path, S_IFDIR);
  return 0;
}

int64_t make_file(const char* path) {
  make(path, S_IFREG);
  return 0;
}

int64_t link_target(const char* path, char* to, size_t room) {
  if (type_of(path) != S_IFLNK) return -EINVAL;
  return static_cast<int64_t>(std::string_view("/server").copy(to, room));
}

int64_t space(struct statfs* out) {
  constexpr uint64_t kBlockBytes = 4096, kBlocks = 1 << 28;
  *out = {};
  out->f_bsize = out->f_frsize = kBlockBytes;
  out->f_blocks = out->f_bfree = out->f_bavail = out->f_files = out->f_ffree = kBlocks;
  out->f_namelen = NAME_MAX;
  return 0;
}

int64_t remove(const char* path) {
  if (type_of(path) == 0) return -ENOENT;
  place_of(path) = 0;
  return 0;
}

// The room may have made it before the steps that are played.
int64_t rename(const char* path, const char* new_path) {
  const mode_t type = type_of(path);
  remove(path);
  make(new_path, type != 0 ? type : S_IFREG);
  return 0;
}

int64_t working_folder(char* to, size_t room) {
  constexpr std::string_view kRoot("/", sizeof "/");
  return room < kRoot.size() ? -ERANGE : static_cast<int64_t>(kRoot.copy(to, kRoot.size()));
}

}  // namespace tickrec::rerun::pretended_disk
