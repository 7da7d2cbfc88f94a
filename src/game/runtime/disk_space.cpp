// statvfs() and its kin, all from one recorded answer.
#include <sys/statfs.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <cstring>

#include "game/runtime/constructors_input.hpp"
#include "game/runtime/open_files.hpp"

REAL(statvfs);
REAL(fstatvfs);
REAL(statfs);
REAL(fstatfs);

namespace tickrec::ingame {
namespace {

// Drawing cannot change the world, so it may have the machine's own answers.
bool is_recorded() { return must_be_reproducible() && process.may_change_world; }

int ask_space(const char* path, struct statvfs* out) {
  const auto fact = static_cast<uint64_t>(Fact::kDiskSpace);
  return std::min(to_int(ask_loader(Request::kFact, path, fact, out, sizeof *out)), 0);
}

int ask_space(const char* path, struct statfs* out) {
  constexpr int kHasFlags = 0x20;  // The kernel's ST_VALID.
  struct statvfs space{};
  if (ask_space(path, &space) != 0) return -1;
  *out = {};
  std::memcpy(&out->f_type, reinterpret_cast<char*>(&space) + kFileSystemTypeAt, sizeof(uint32_t));
  std::memcpy(&out->f_fsid, &space.f_fsid, sizeof out->f_fsid);
  out->f_bsize = static_cast<long>(space.f_bsize);
  out->f_frsize = static_cast<long>(space.f_frsize);
  out->f_blocks = space.f_blocks;
  out->f_bfree = space.f_bfree;
  out->f_bavail = space.f_bavail;
  out->f_files = space.f_files;
  out->f_ffree = space.f_ffree;
  out->f_namelen = static_cast<long>(space.f_namemax);
  out->f_flags = static_cast<long>(space.f_flag | kHasFlags);
  return 0;
}

int by_path(const char* path, auto* out, auto real) {
  const ConstructorsInput input;
  return is_recorded() ? ask_space(path, out) : real(path, out);
}

// A file that has been removed is on its folder's disk.
int by_descriptor(int descriptor, auto* out, auto real) {
  const ConstructorsInput input;
  const OpenFile* const file = file_of(descriptor);
  if (file == nullptr) return is_recorded() ? to_int(-EBADF) : real(descriptor, out);
  if (!file->is_removed) return ask_space(file->path, out);
  char folder[OpenFile::kPathBytes] = ".";
  if (const char* const slash = std::strrchr(file->path, '/'))
    std::memcpy(folder, file->path, slash + 1 - file->path);
  return ask_space(folder, out);
}

}  // namespace

extern "C" {

int __wrap_statvfs(const char* path, struct statvfs* out) {
  return by_path(path, out, __real_statvfs);
}
int __wrap_fstatvfs(int descriptor, struct statvfs* out) {
  return by_descriptor(descriptor, out, __real_fstatvfs);
}
int __wrap_statfs(const char* path, struct statfs* out) {
  return by_path(path, out, __real_statfs);
}
int __wrap_fstatfs(int descriptor, struct statfs* out) {
  return by_descriptor(descriptor, out, __real_fstatfs);
}
ALIAS(statvfs64, statvfs);
ALIAS(fstatvfs64, fstatvfs);
ALIAS(statfs64, statfs);
ALIAS(fstatfs64, fstatfs);

}  // extern "C"
}  // namespace tickrec::ingame
