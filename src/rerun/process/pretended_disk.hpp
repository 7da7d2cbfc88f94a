// A game's OutsideWorld scopes run in a re-run too, and their loggers may give up if they get no
// file. So the sandbox seems to have an empty disk, on which whatever is written is lost. It keeps
// only the names that were made. All of this is safe in a signal handler, on any thread.
#pragma once

#include <sys/stat.h>
#include <sys/statfs.h>

#include <cstddef>
#include <cstdint>

namespace tickrec::rerun::pretended_disk {

// Before the sandbox closes.
void prepare();

// Each gives what its system call would, which is a negative errno if it fails.
int64_t open(const char* path, int flags);
int64_t status(const char* path, struct stat* out);
// It can then be mapped, and reads as zeros.
int64_t resize(int fd, int64_t size);
int64_t make_folder(const char* path);
int64_t make_file(const char* path);
// Only the program's own path is a link, so every other is its own canonical form.
int64_t link_target(const char* path, char* to, size_t room);
int64_t space(struct statfs* out);
int64_t remove(const char* path);
int64_t rename(const char* path, const char* new_path);
int64_t working_folder(char* to, size_t room);

}  // namespace tickrec::rerun::pretended_disk
