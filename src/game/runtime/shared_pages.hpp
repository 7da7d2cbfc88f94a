// Pages of a file that the game has mapped to share with other processes, as SQLite's write-ahead
// log does. They are a copy in the world. Processes that share memory order their uses of it by
// locks. So the game's changes go to the file before each lock or unlock, and others' come from the
// file after it, through the log. The same happens around a sleep, and between steps.
#pragma once

#include "game/runtime/open_files.hpp"

namespace tickrec::ingame {

// Gives 0 if the file may be mapped so.
int64_t check_sharing(const OpenFile& file, int64_t offset, uint64_t bytes);
// The pages have what the file has.
int64_t share_pages(const OpenFile& file, int64_t offset, char* begin, uint64_t bytes);
void unshare_pages(const char* begin, const char* end);
// Call it before closing a file.
void keep_shared_pages_of(OpenFile& file);

// Given a path, these two are only for files that may be that one.
void write_shared_pages(const char* path = nullptr);
void read_shared_pages(const char* path = nullptr);
// As msync().
int64_t sync_shared_pages(const char* begin, const char* end, bool waits);

}  // namespace tickrec::ingame
