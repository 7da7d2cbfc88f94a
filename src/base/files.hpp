#pragma once

#include <sys/types.h>

#include <filesystem>

#include "base/bytes.hpp"

// Whole files, for commands and tools. Services use os::Disk, which a simulation can replace.
namespace tickrec {

Bytes read_file(const std::filesystem::path& path);
// Readers see the old content or the new, never a part, and the new survives a power loss.
void write_file(const std::filesystem::path& path, BytesView content, mode_t mode = 0644);
// Makes the name of a file or folder, new or renamed, survive a power loss.
void sync_name(const std::filesystem::path& path);

// Both go on after interruptions and short transfers.
Bytes read_to_end(int fd);
void write_all(int fd, BytesView bytes);

}  // namespace tickrec
