// The files that a game has open. All that a later step needs of them is in the world, and every
// byte comes from the loader, which records it in a live room and has it from the log in a re-run.
// Functions that can fail give a negative errno.
#pragma once

#include <fcntl.h>

#include <cerrno>
#include <cstdio>

#include "game/runtime/process.hpp"

namespace tickrec::ingame {

struct OpenFile {
  static constexpr size_t kPathBytes = 472;  // So that it takes 512.
  // Above those that a server is likely to have, and within a short.
  static constexpr int kFirstDescriptor = 30000;
  enum class Kind : uint8_t { kClosed, kFile, kDevice, kFolder, kAsset, kPipe };

  FileHandle handle;
  int64_t offset;
  uint64_t duplicates;  // A bit for each other slot that has the same offset and flags.
  Kind kind;
  bool closes_on_exec : 1;  // Only for fcntl() to say. The loader opens every file so.
  bool has_locked : 1;
  bool is_at_end : 1;  // It has appended, so `offset` is stale.

  // As a stream, between calls.
  bool has_stream : 1;
  bool has_line_buffer : 1;
  bool has_no_buffer : 1;
  // Not of a stream: its last change of locks took a part of the file to write, as a database's
  // does.
  bool has_part_to_itself : 1;
  bool is_removed : 1;           // Nor are these two. The game has unlinked it, as tmpfile() does.
  uint8_t parts_locked_to_read;  // It counts locks, less those that were dropped.
  bool was_put_back;             // It has been given a place since it last wrote.
  int stream_flags;              // End of file and error, as glibc has them.
  int pushed_back;               // One more than the character, or 0.

  char path[kPathBytes];

  bool is_open() const { return kind != Kind::kClosed; }
  bool has_no_offsets() const { return kind == Kind::kDevice || kind == Kind::kPipe; }
  bool can_read() const;
  bool can_write() const;
  int descriptor() const;
};

OpenFile& file_in(int slot);
// Null unless it is open, and this thread is playing.
OpenFile* file_of(int descriptor);
bool has_file_open_to_read();
bool is_playing_here();
// Only of an engine that owns its memory.
bool was_opened_by_constructor(const OpenFile& file);

// Gives a slot: `slot` itself, if one is named. An asset of that name comes before the disk's file.
int64_t open_file(const char* path, int flags, unsigned permissions, int slot = -1);
int64_t duplicate_file(OpenFile& file, int slot = -1);
// Call it after changing a file's offset or flags.
void update_duplicates(const OpenFile& file);
void close_file(OpenFile& file);
// It may give fewer than there are. The log gets all that it gives, so a reader that wants a line
// says so, and is given nothing past the newline.
enum class Extent : uint8_t { kAny, kLine };
int64_t read_some(OpenFile& file, void* to, uint64_t size, Extent extent = Extent::kAny);
int64_t read_file(OpenFile& file, void* to, uint64_t size);
int64_t write_file(OpenFile& file, const void* from, uint64_t size);
// From the offset of one to that of the other. The game never has the bytes, so nor has the log.
int64_t copy_between(OpenFile& from, OpenFile& to, uint64_t size);
int64_t resize_file(OpenFile& file, int64_t size);
int64_t sync_file(const OpenFile& file);
// Another process may have renamed it, and openat() and its kin go by its path.
void find_folder_again(OpenFile& folder);
int64_t seek_file(OpenFile& file, int64_t offset, int whence);
int64_t status_of(const OpenFile& file, FileStatus& status);
int64_t status_of(const char* path, bool follows_links, FileStatus& status);
int64_t check_access(const char* path, int access);
// For a request that names a path and no open file.
int64_t ask_about(Request request, const char* path, uint64_t number, const char* other = nullptr);
int64_t ask_about(Request request, const OpenFile& file, uint64_t number, void* data = nullptr,
                  uint64_t size = 0);

// Calls `act` with the path that openat() would mean by these two.
int64_t with_whole_path(int folder, const char* path, auto act) {
  if (folder == AT_FDCWD || *path == '/') return act(path);
  OpenFile* const parent = file_of(folder);
  if (parent == nullptr) return -EBADF;
  find_folder_again(*parent);
  char whole[OpenFile::kPathBytes] = {};
  const int length = std::snprintf(whole, sizeof whole, "%s/%s", parent->path, path);
  return static_cast<size_t>(length) < sizeof whole ? act(whole) : -ENAMETOOLONG;
}

// As libc reports it.
inline int64_t or_errno(int64_t result) {
  if (result >= 0) return result;
  errno = static_cast<int>(-result);
  return -1;
}
inline int to_int(int64_t result) { return static_cast<int>(or_errno(result)); }

}  // namespace tickrec::ingame
