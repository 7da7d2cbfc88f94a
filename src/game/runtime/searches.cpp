// glob() and scandir(), on the folders that a room records, and with their results in the world.
#include <dirent.h>
#include <glob.h>
#include <sys/stat.h>

#include <cstdlib>
#include <cstring>
#include <span>
#include <string>

#include "game/runtime/open_files.hpp"

REAL(glob);

namespace tickrec::ingame {
namespace {

// The one that is running.
struct Search {
  const char* pattern;
  int flags;
  int (*on_error)(const char* path, int error);
  glob_t* found;
  int result;
} search;

std::span<char*> paths_in(const glob_t& found) {
  if (found.gl_pathv == nullptr) return {};
  return {found.gl_pathv + found.gl_offs, found.gl_pathc};
}

void append_copies(glob_t& to, std::span<char*> paths) {
  const size_t bytes = (to.gl_offs + to.gl_pathc + paths.size() + 1) * sizeof(char*);
  to.gl_pathv = static_cast<char**>(to.gl_pathv == nullptr ? std::calloc(bytes, 1)
                                                           : std::realloc(to.gl_pathv, bytes));
  for (const char* path : paths) to.gl_pathv[to.gl_offs + to.gl_pathc++] = strdup(path);
  to.gl_pathv[to.gl_offs + to.gl_pathc] = nullptr;
}

// It runs aside, since libc allocates what it finds outside the world.
void run_search(int) {
  glob_t found{};
  found.gl_opendir = [](const char* path) -> void* { return opendir(path); };
  found.gl_readdir = [](void* folder) { return readdir(static_cast<DIR*>(folder)); };
  found.gl_closedir = [](void* folder) { closedir(static_cast<DIR*>(folder)); };
  found.gl_lstat = lstat;
  found.gl_stat = stat;
  if ((search.flags & GLOB_ALTDIRFUNC) != 0) found = *search.found;
  constexpr int kDoneHere = GLOB_APPEND | GLOB_DOOFFS | GLOB_TILDE | GLOB_TILDE_CHECK;
  search.result = __real_glob(search.pattern, (search.flags & ~kDoneHere) | GLOB_ALTDIRFUNC,
                              search.on_error, &found);
  if (search.result != 0) return;
  append_copies(*search.found, paths_in(found));
  search.found->gl_flags = search.flags | (found.gl_flags & GLOB_MAGCHAR);
  globfree(&found);
}

// Only the game's own home: another user's would come from the machine's list of users.
std::string with_home(const std::string& pattern, int flags) {
  const bool has_tilde = (flags & (GLOB_TILDE | GLOB_TILDE_CHECK)) != 0 &&
                         (pattern == "~" || pattern.starts_with("~/"));
  const char* const home = has_tilde ? std::getenv("HOME") : nullptr;
  return home != nullptr ? home + pattern.substr(1) : pattern;
}

}  // namespace

extern "C" {

int __wrap_glob(const char* pattern, int flags, int (*on_error)(const char*, int), glob_t* found) {
  if ((!must_be_reproducible() && !is_engines_constructor()) || !process.may_change_world)
    return __real_glob(pattern, flags, on_error, found);
  if ((flags & GLOB_DOOFFS) == 0) found->gl_offs = 0;
  if ((flags & GLOB_APPEND) == 0) {
    found->gl_pathc = 0;
    found->gl_pathv = nullptr;
  }
  const std::string whole = with_home(pattern, flags);
  take_turn();
  search = {whole.c_str(), flags, on_error, found, 0};
  run_aside(run_search);
  return search.result;
}
ALIAS(glob64, glob);

// free() takes the world's memory and libc's alike.
void __wrap_globfree(glob_t* found) {
  for (char* path : paths_in(*found)) std::free(path);
  std::free(found->gl_pathv);
  found->gl_pathv = nullptr;
}
ALIAS(globfree64, globfree);

int __wrap_scandir(const char* path, dirent*** found, int (*is_wanted)(const dirent*),
                   int (*compare)(const void*, const void*)) {
  DIR* const folder = opendir(path);
  if (folder == nullptr) return -1;
  int count = 0;
  *found = nullptr;
  while (const dirent* const entry = readdir(folder)) {
    if (is_wanted != nullptr && is_wanted(entry) == 0) continue;
    *found = static_cast<dirent**>(reallocarray(*found, count + 1, sizeof(dirent*)));
    void* const copy = std::malloc(entry->d_reclen);
    (*found)[count++] = static_cast<dirent*>(std::memcpy(copy, entry, entry->d_reclen));
  }
  closedir(folder);
  if (compare != nullptr && count > 0) std::qsort(*found, count, sizeof(dirent*), compare);
  return count;
}
ALIAS(scandir64, scandir);

}  // extern "C"
}  // namespace tickrec::ingame
