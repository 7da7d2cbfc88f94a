// opendir() and its kin. A DIR* is the address of the buffer that holds its latest entry.
#include <dirent.h>
#include <fcntl.h>

#include <cstring>

#include "game/runtime/constructors_input.hpp"
#include "game/runtime/open_files.hpp"

REAL(opendir);
REAL(fdopendir);
REAL(readdir);
REAL(rewinddir);
REAL(telldir);
REAL(seekdir);
REAL(dirfd);
REAL(closedir);

// A game may keep an entry from one step to the next. As with tickrec_open_files, the name tells a
// comparison that it is no state of the game's.
extern "C" {
IN_WORLD(folder_entries) dirent tickrec_folder_entries[tickrec::ingame::FileHandle::kCount];
// The name that each gave last, and the offset after it. The game may write over its entry.
struct LastEntry {
  int64_t offset;
  char name[sizeof dirent::d_name];
};
IN_WORLD(last_entries) LastEntry tickrec_last_entries[tickrec::ingame::FileHandle::kCount];
}

namespace tickrec::ingame {
namespace {

// A DIR* is the address of one of these, which are never read. Stored worlds hold such pointers,
// and a patch takes one over by this name and type, so neither ever changes.
dirent entries[FileHandle::kCount];

DIR* handle_of(const OpenFile& folder) {
  return reinterpret_cast<DIR*>(&entries[folder.handle.slot]);
}

OpenFile* folder_of(DIR* handle) {
  const uint64_t offset = reinterpret_cast<uint64_t>(handle) - reinterpret_cast<uint64_t>(entries);
  return offset < sizeof entries ? &file_in(static_cast<int>(offset / sizeof(dirent))) : nullptr;
}

}  // namespace

extern "C" {

DIR* __wrap_opendir(const char* path) {
  const ConstructorsInput input(AT_FDCWD, path);
  if (!must_be_reproducible()) return __real_opendir(path);
  const int64_t slot = or_errno(open_file(path, O_RDONLY | O_DIRECTORY, 0));
  return slot < 0 ? nullptr : handle_of(file_in(static_cast<int>(slot)));
}

DIR* __wrap_fdopendir(int descriptor) {
  if (const OpenFile* const folder = file_of(descriptor)) return handle_of(*folder);
  if (!must_be_reproducible()) return __real_fdopendir(descriptor);
  errno = EBADF;
  return nullptr;
}

dirent* __wrap_readdir(DIR* handle) {
  OpenFile* const folder = folder_of(handle);
  if (folder == nullptr) return __real_readdir(handle);
  if (!process.may_change_world) return nullptr;
  static_assert(offsetof(dirent, d_name) == offsetof(dirent, d_type) + 1);
  dirent* const entry = &tickrec_folder_entries[folder->handle.slot];
  std::memset(entry, 0, sizeof *entry);
  // Each step has a listing of its own, in which the names may lie elsewhere.
  LastEntry& last = tickrec_last_entries[folder->handle.slot];
  if (folder->offset != 0 && folder->offset == last.offset) {
    const int64_t place = ask_about(Request::kPlaceAfter, *folder, last.offset, last.name);
    if (place >= 0) folder->offset = last.offset = place;
  }
  char* const type_and_name = reinterpret_cast<char*>(entry) + offsetof(dirent, d_type);
  if (or_errno(ask_loader(Request::kList, folder->path, folder->offset, type_and_name,
                          sizeof entry->d_name, &folder->handle)) <= 0) {
    return nullptr;
  }
  folder->offset += static_cast<int64_t>(std::strlen(entry->d_name)) + 2;
  last.offset = folder->offset;
  std::memcpy(last.name, entry->d_name, sizeof last.name);
  entry->d_ino = entry->d_off = folder->offset;
  entry->d_reclen = sizeof *entry;
  return entry;
}
ALIAS(readdir64, readdir);

void __wrap_rewinddir(DIR* handle) {
  OpenFile* const folder = folder_of(handle);
  if (folder == nullptr) return __real_rewinddir(handle);
  seek_file(*folder, 0, SEEK_SET);
}

int64_t __wrap_telldir(DIR* handle) {
  const OpenFile* const folder = folder_of(handle);
  return folder != nullptr ? folder->offset : __real_telldir(handle);
}

void __wrap_seekdir(DIR* handle, int64_t place) {
  OpenFile* const folder = folder_of(handle);
  if (folder == nullptr) return __real_seekdir(handle, place);
  seek_file(*folder, place, SEEK_SET);
}

int __wrap_dirfd(DIR* handle) {
  const OpenFile* const folder = folder_of(handle);
  return folder != nullptr ? folder->descriptor() : __real_dirfd(handle);
}

int __wrap_closedir(DIR* handle) {
  OpenFile* const folder = folder_of(handle);
  if (folder == nullptr) return __real_closedir(handle);
  close_file(*folder);
  return 0;
}

}  // extern "C"
}  // namespace tickrec::ingame
