#include "game/runtime/open_files.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <string_view>

#include "game/runtime/shared_pages.hpp"
#include "game/runtime/static_draws.hpp"

// Its name tells a comparison that it is no state of the game's: a longer log is no difference.
extern "C" {
IN_WORLD(files) tickrec::ingame::OpenFile tickrec_open_files[tickrec::ingame::FileHandle::kCount];
}

namespace tickrec::ingame {
namespace {

using Kind = OpenFile::Kind;

constexpr int kFlagsThatMatter = O_ACCMODE | O_CREAT | O_EXCL | O_TRUNC | O_APPEND | O_DIRECTORY |
                                 O_NOFOLLOW | O_NONBLOCK | O_SYNC;

std::array<bool, FileHandle::kCount> is_constructors;

const char* asset_at(const char* path, size_t& size) {
  while (std::strncmp(path, "./", 2) == 0) path += 2;
  return static_cast<const char*>(tickrec_asset(path, &size));
}

// A server may have entered another folder, or written the file.
bool is_asset(const char* path) {
  size_t size = 0;
  const char* const asset = asset_at(path, size);
  return asset != nullptr &&
         (!process.may_change_world ||
          ask_loader(Request::kCheckAsset, path, 0, const_cast<char*>(asset), size) != 1);
}

int64_t status_of_asset(const char* path, FileStatus& status) {
  size_t size = 0;
  asset_at(path, size);
  status = {};
  status.mode = S_IFREG | S_IRUSR | S_IRGRP | S_IROTH;
  status.size = size;
  return 0;
}

// Logs take the last slots, so that a patch which opens one more renumbers no other file.
int free_slot(bool is_log) {
  for (int count = 0; count < FileHandle::kCount; ++count) {
    const int slot = is_log ? FileHandle::kCount - 1 - count : count;
    if (!file_in(slot).is_open()) return slot;
  }
  return -1;
}

void for_each_duplicate(const OpenFile& file, auto visit) {
  for (uint64_t rest = file.duplicates; rest != 0; rest &= rest - 1)
    visit(file_in(std::countr_zero(rest)));
}

uint64_t bit_of(const OpenFile& file) { return uint64_t{1} << file.handle.slot; }

int64_t move_to(OpenFile& file, int64_t offset) {
  file.offset = offset;
  file.is_at_end = false;
  update_duplicates(file);
  return offset;
}

void note_written(OpenFile& file, uint64_t size) {
  file.is_at_end = (file.handle.flags & O_APPEND) != 0;
  file.was_put_back = false;
  if (!file.is_at_end) file.offset += static_cast<int64_t>(size);
  update_duplicates(file);
}

int64_t open_on_disk(OpenFile& file, unsigned permissions) {
  if (const int64_t opened = ask_about(Request::kOpen, file, permissions); opened < 0)
    return opened;
  FileStatus status{};
  status.mode = S_IFREG;
  if (file.can_read() && (file.handle.flags & O_CREAT) == 0)
    ask_about(Request::kStatus, file, 0, &status, sizeof status);
  file.kind = S_ISREG(status.mode)    ? Kind::kFile
              : S_ISDIR(status.mode)  ? Kind::kFolder
              : S_ISFIFO(status.mode) ? Kind::kPipe
                                      : Kind::kDevice;
  return 0;
}

int64_t read_random(OpenFile& file, void* to, uint64_t size) {
  const StaticsDraw statics(StaticsDraw::kFromDevice);
  auto count = static_cast<int64_t>(size);
  if (!statics.recall(to, size)) {
    count = ask_about(Request::kReadDevice, file, file.offset, to, size);
    if (count > 0) statics.keep(to, count);
  }
  if (count > 0) move_to(file, file.offset + count);
  return count;
}

int64_t read_asset(const OpenFile& file, void* to, uint64_t size) {
  size_t total = 0;
  const char* const asset = asset_at(file.path, total);
  const uint64_t offset = std::min<uint64_t>(file.offset, total);
  size = std::min(size, total - offset);
  std::copy_n(asset + offset, size, static_cast<char*>(to));
  return static_cast<int64_t>(size);
}

}  // namespace

bool OpenFile::can_read() const { return (handle.flags & O_ACCMODE) != O_WRONLY; }
bool OpenFile::can_write() const { return (handle.flags & O_ACCMODE) != O_RDONLY; }
int OpenFile::descriptor() const { return kFirstDescriptor + handle.slot; }

bool is_playing_here() {
  return process.is_playing ? is_worlds_thread() : is_engines_constructor();
}

OpenFile& file_in(int slot) {
  take_turn();
  return tickrec_open_files[slot];
}

OpenFile* file_of(int descriptor) {
  const unsigned slot = static_cast<unsigned>(descriptor) - OpenFile::kFirstDescriptor;
  if (slot >= FileHandle::kCount || !is_playing_here()) return nullptr;
  OpenFile& file = file_in(static_cast<int>(slot));
  return file.is_open() ? &file : nullptr;
}

bool was_opened_by_constructor(const OpenFile& file) { return is_constructors[file.handle.slot]; }

bool has_file_open_to_read() {
  return std::ranges::any_of(
      tickrec_open_files, [](const OpenFile& file) { return file.is_open() && file.can_read(); });
}

int64_t open_file(const char* path, int flags, unsigned permissions, int slot) {
  if (!process.may_change_world) return -EACCES;
  if ((flags & O_TMPFILE) == O_TMPFILE) return -EOPNOTSUPP;
  if (std::strlen(path) >= OpenFile::kPathBytes) return -ENAMETOOLONG;
  if (slot < 0) slot = free_slot((flags & O_ACCMODE) == O_WRONLY);
  if (slot < 0) return -EMFILE;

  OpenFile& file = file_in(slot);
  file.handle = {slot, flags & kFlagsThatMatter};
  if (owns_its_memory()) is_constructors[slot] = process.is_constructing;
  file.closes_on_exec = (flags & O_CLOEXEC) != 0;
  std::strcpy(file.path, path);
  if (!file.can_write() && is_asset(path)) {
    file.kind = Kind::kAsset;
  } else if (const int64_t opened = open_on_disk(file, permissions); opened < 0) {
    std::memset(&file, 0, sizeof file);
    return opened;
  }
  return slot;
}

int64_t duplicate_file(OpenFile& file, int slot) {
  if (!process.may_change_world) return -EACCES;
  if (slot < 0) slot = free_slot(!file.can_read());
  if (slot < 0) return -EMFILE;
  OpenFile& copy = file_in(slot);
  copy.handle = {slot, file.handle.flags};
  copy.duplicates = file.duplicates | bit_of(file);
  copy.kind = file.kind;
  copy.is_removed = file.is_removed;
  std::strcpy(copy.path, file.path);
  for_each_duplicate(copy, [&](OpenFile& other) { other.duplicates |= bit_of(copy); });
  update_duplicates(file);
  if (copy.kind != Kind::kAsset) ask_about(Request::kDuplicate, copy, file.handle.slot);
  return slot;
}

void update_duplicates(const OpenFile& file) {
  for_each_duplicate(file, [&](OpenFile& other) {
    other.offset = file.offset;
    other.is_at_end = file.is_at_end;
    other.has_locked = file.has_locked;
    other.has_part_to_itself = file.has_part_to_itself;
    other.parts_locked_to_read = file.parts_locked_to_read;
    other.handle.flags = file.handle.flags;
  });
}

void close_file(OpenFile& file) {
  if (!process.may_change_world) return;
  keep_shared_pages_of(file);
  for_each_duplicate(file, [&](OpenFile& other) { other.duplicates &= ~bit_of(file); });
  ask_about(Request::kClose, file, file.has_locked ? 1 : 0);
  std::memset(&file, 0, sizeof file);
}

int64_t read_some(OpenFile& file, void* to, uint64_t size, Extent extent) {
  if (!file.can_read() || !process.may_change_world) return -EBADF;
  if (file.kind == Kind::kFolder) return -EISDIR;
  if (size == 0) return 0;
  if (file.is_at_end) seek_file(file, 0, SEEK_CUR);
  if (file.kind == Kind::kDevice && std::string_view(file.path).ends_with("random"))
    return read_random(file, to, size);
  const Request request = file.has_no_offsets()     ? Request::kReadDevice
                          : extent == Extent::kLine ? Request::kReadLine
                                                    : Request::kRead;
  const int64_t count = file.kind == Kind::kAsset ? read_asset(file, to, size)
                                                  : ask_about(request, file, file.offset, to, size);
  if (count > 0) move_to(file, file.offset + count);
  return count;
}

int64_t read_file(OpenFile& file, void* to, uint64_t size) {
  uint64_t done = 0;
  do {
    const int64_t count = read_some(file, static_cast<char*>(to) + done, size - done);
    if (count < 0 && done == 0) return count;
    if (count <= 0) break;
    done += count;
  } while (done < size && !file.has_no_offsets());
  return static_cast<int64_t>(done);
}

// It always seems to succeed, so that a full disk changes nothing in the world.
int64_t write_file(OpenFile& file, const void* from, uint64_t size) {
  if (!file.can_write()) return -EBADF;
  if (!process.may_change_world || size == 0) return static_cast<int64_t>(size);
  ask_about(Request::kWrite, file, file.offset, const_cast<void*>(from), size);
  note_written(file, size);
  return static_cast<int64_t>(size);
}

int64_t copy_between(OpenFile& from, OpenFile& to, uint64_t size) {
  if (!from.can_read() || !to.can_write() || !process.may_change_world) return -EBADF;
  if (from.kind != Kind::kFile) return -EINVAL;  // Callers then read and write instead.
  FileStatus status{};
  if (const int64_t known = status_of(from, status); known < 0) return known;
  size = std::min(size, status.size - std::min<uint64_t>(from.offset, status.size));
  CopySource source{from.path, from.handle, from.offset};
  ask_about(Request::kCopy, to, to.offset, &source, size);
  move_to(from, from.offset + static_cast<int64_t>(size));
  note_written(to, size);
  return static_cast<int64_t>(size);
}

// Like a write, it always seems to succeed.
int64_t resize_file(OpenFile& file, int64_t size) {
  if (size < 0 || !file.can_write() || file.kind != Kind::kFile) return -EINVAL;
  return ask_about(Request::kResize, file, size);
}

int64_t sync_file(const OpenFile& file) {
  if (file.kind == Kind::kAsset || !process.may_change_world) return 0;
  const int64_t result = ask_about(Request::kSync, file, 0);
  return result == -ENOSYS ? 0 : result;  // An older loader's.
}

void find_folder_again(OpenFile& folder) {
  if (folder.kind != Kind::kFolder) return;
  char path[OpenFile::kPathBytes] = {};
  if (ask_about(Request::kWhereIs, folder, 0, path, sizeof path - 1) > 0)
    std::memcpy(folder.path, path, sizeof path);
}

int64_t seek_file(OpenFile& file, int64_t offset, int whence) {
  if (file.has_no_offsets() || !process.may_change_world) return -ESPIPE;
  const bool only_appends = (file.handle.flags & O_APPEND) != 0 && !file.can_read();
  // An engine may have opened its log again, and gone to an old place.
  const bool is_log = only_appends && owns_its_memory();
  // fopen() starts it at the end, which is asked for only when it is needed.
  const bool is_as_opened =
      only_appends && file.has_stream && file.offset == 0 && !file.was_put_back;
  const bool is_at_end = file.is_at_end || is_log || is_as_opened;
  int64_t base = whence == SEEK_CUR ? file.offset : 0;
  if (whence == SEEK_END || (whence == SEEK_CUR && is_at_end)) {
    FileStatus status{};
    const int64_t known =
        whence == SEEK_CUR && !is_log
            ? ask_about(Request::kStatus, file, kStatusOfAppend + file.handle.slot, &status,
                        sizeof status)
            : status_of(file, status);
    if (known < 0) return known;
    base = static_cast<int64_t>(status.size);
  }
  int64_t place = 0;
  if (whence < SEEK_SET || whence > SEEK_END || __builtin_add_overflow(base, offset, &place) ||
      place < 0) {
    return -EINVAL;
  }
  if ((file.handle.flags & O_APPEND) != 0 && (whence != SEEK_CUR || offset != 0))
    file.was_put_back = whence != SEEK_END || offset != 0 || place == 0;
  return move_to(file, place);
}

int64_t status_of(const OpenFile& file, FileStatus& status) {
  if (file.kind == Kind::kAsset) return status_of_asset(file.path, status);
  return ask_about(Request::kStatus, file, 0, &status, sizeof status);
}

int64_t status_of(const char* path, bool follows_links, FileStatus& status) {
  if (is_asset(path)) return status_of_asset(path, status);
  if (!process.may_change_world) return -EACCES;
  return ask_loader(Request::kStatus, path, follows_links ? 0 : 1, &status, sizeof status);
}

int64_t check_access(const char* path, int access) {
  if ((access & ~R_OK) == 0 && is_asset(path)) return 0;
  return ask_about(Request::kAccess, path, access);
}

int64_t ask_about(Request request, const char* path, uint64_t number, const char* other) {
  if (!process.may_change_world) return -EACCES;
  return ask_loader(request, path, number, const_cast<char*>(other));
}

// Drawing has no readings, since no live room does it.
int64_t ask_about(Request request, const OpenFile& file, uint64_t number, void* data,
                  uint64_t size) {
  if (!process.may_change_world) return -EACCES;
  // To close a file may drop its locks.
  const bool locks = request == Request::kLock || request == Request::kLockRange ||
                     (request == Request::kClose && file.has_locked);
  write_shared_pages(locks || request == Request::kCopy ? nullptr : file.path);
  const int64_t answer = ask_loader(request, file.path, number, data, size, &file.handle);
  if (locks) read_shared_pages();
  if (request == Request::kWrite || request == Request::kCopy || request == Request::kResize)
    read_shared_pages(file.path);
  return answer;
}

}  // namespace tickrec::ingame
