#pragma once

#include <sys/types.h>

#include <filesystem>

#include "base/bytes.hpp"
#include "base/fd.hpp"

// Whole files, for commands and tools. Services use os::Disk, which a simulation can replace.
namespace tickrec {

Bytes read_file(const std::filesystem::path& path);
// At most `bytes` of a plain file. Nothing of anything else, or if nothing is there.
Bytes read_start(const std::filesystem::path& path, size_t bytes);

// A terminal or the null device does not count, since nothing is read back from them.
bool names_open_file(const std::filesystem::path& path, int fd);

// Readers see the old content or the new, never a part, and the new survives a power loss. A link
// is followed. A pipe, a device or this process's own output is written to: only another plain file
// is ever replaced.
class OutputFile {
 public:
  OutputFile(const std::filesystem::path& path, mode_t mode);
  OutputFile(const OutputFile&) = delete;
  // Before finish(), it leaves the old content.
  ~OutputFile();

  void write(BytesView bytes);
  void finish();

 private:
  std::string doing_;
  std::filesystem::path path_;
  mode_t mode_;
  std::string draft_;  // Empty if the output is written in place.
  Fd file_;
};

// As an OutputFile does.
void write_file(const std::filesystem::path& path, BytesView content, mode_t mode = 0644);
// Makes the name of a file or folder, new or renamed, survive a power loss.
void sync_name(const std::filesystem::path& path);

// Both go on after interruptions and short transfers.
Bytes read_to_end(int fd);
void write_all(int fd, BytesView bytes);

}  // namespace tickrec
