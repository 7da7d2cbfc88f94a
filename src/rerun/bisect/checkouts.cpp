#include "rerun/bisect/checkouts.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <filesystem>
#include <thread>

#include "base/error.hpp"
#include "base/text.hpp"
#include "rerun/bisect/git.hpp"

namespace tickrec::rerun {
namespace {

namespace fs = std::filesystem;
using Paths = std::vector<std::string>;

// Files' times may lag the clock by this much.
constexpr std::chrono::milliseconds kFileTimeGrain{20};
// For a checked-in file that a build has found stale, so that the next one does too.
fs::file_time_type long_ago() {
  return std::chrono::file_clock::from_sys(std::chrono::sys_seconds(std::chrono::days(2)));
}

void set_times(const std::string& folder, const Paths& paths, fs::file_time_type time) {
  std::error_code absent;
  for (const std::string& path : paths) last_write_time(fs::path(folder) / path, time, absent);
}

// Of those that are checked out: each path, and the commit that `folder` wants there.
std::map<std::string, std::string> submodules_of(const std::string& folder) {
  std::map<std::string, std::string> found;
  for (const std::string& line : split(git(folder, {"ls-files", "--stage", "-z"}), '\0')) {
    const std::string path = line.substr(line.find('\t') + 1);
    if (line.starts_with("160000 ") && exists(fs::path(folder) / path / ".git"))
      found[path] = split(line, ' ').at(1);
  }
  return found;
}

Paths differing(const std::string& folder, const Paths& more) {
  Paths arguments{"diff", "--name-only", "-z", "--no-renames", "--ignore-submodules=all"};
  arguments.insert(arguments.end(), more.begin(), more.end());
  arguments.emplace_back("--");
  return split(git(folder, arguments), '\0');
}

void for_paths(const std::string& folder, Paths arguments, const Paths& paths) {
  arguments.emplace_back("--");
  for (const std::string& path : paths) arguments.push_back(":(literal)" + path);
  git(folder, arguments);
}

bool is_among(const std::set<std::string>& spared, const std::string& path) {
  for (size_t slash = 0; (slash = path.find('/', slash + 1)) != path.npos;) {
    if (spared.contains(path.substr(0, slash + 1))) return true;
  }
  return spared.contains(path);
}

}  // namespace

Checkouts::Checkouts() {
  if (!git(".", {"status", "--porcelain", "--untracked-files=no"}).empty())
    fail(Cause::kRefused, "a bisect checks out other commits, so commit or stash your changes");
  top_ = git(".", {"rev-parse", "--show-toplevel"});
  note_start(top_);
}

void Checkouts::note_start(const std::string& folder) {
  Start& start = starts_[folder];
  start.head = git(folder, {"branch", "--show-current"});
  if (start.head.empty()) start.head = git(folder, {"rev-parse", "HEAD"});
  start.has_changes = !differing(folder, {"HEAD"}).empty();
  const Paths others = split(git(folder, {"ls-files", "--others", "--directory", "-z"}), '\0');
  start.spared = {others.begin(), others.end()};
  for (const auto& [path, commit] : submodules_of(folder)) {
    start.spared.insert(path + '/');
    note_start(fmt::format("{}/{}", folder, path));
  }
}

// Gives the paths whose changes it has undone: those that `target` has otherwise, or else all. The
// stash list stays as it is, since the user's own changes may be on top of it.
Paths Checkouts::undo_changes(const std::string& folder, const std::string& target,
                              bool only_in_the_way) const {
  const auto found = starts_.find(folder);
  const Start start = found == starts_.end() ? Start() : found->second;
  if (start.has_changes) return {};
  // A file that one commit's build makes may be checked in at another.
  Paths made = differing(folder, {"--diff-filter=A", "HEAD", target});
  std::erase_if(made, [&](const std::string& path) {
    const fs::file_status status = symlink_status(fs::path(folder) / path);
    return !exists(status) || is_directory(status) || is_among(start.spared, path);
  });
  if (!made.empty()) for_paths(folder, {"add", "--force"}, made);
  Paths changed = differing(folder, {"HEAD"});
  if (only_in_the_way) {
    const Paths moving = differing(folder, {"HEAD", target});
    std::erase_if(changed, [&](const auto& path) { return std::ranges::count(moving, path) == 0; });
  }
  if (changed.empty()) return {};
  const std::string kept = git(folder, {"stash", "create"});
  for_paths(folder, {"restore", "--source=HEAD", "--staged", "--worktree"}, changed);
  std::fprintf(stderr, "Undid changes to %s. To have them, run in %s: git stash apply %s\n",
               printable(fmt::to_string(fmt::join(changed, ", "))).c_str(),
               printable(folder).c_str(), kept.c_str());
  return changed;
}

// The build may then move it to any commit.
void Checkouts::clean_submodule(const std::string& folder) const {
  set_times(folder, undo_changes(folder, "HEAD", false), long_ago());
  for (const auto& [path, commit] : submodules_of(folder))
    clean_submodule(fmt::format("{}/{}", folder, path));
}

// A file that builds write must seem newer than what was made from it, but older than each source
// that the checkout changes. Otherwise `make` would take the version that is checked in for fresh.
void Checkouts::move(const std::string& folder, const std::string& target, bool detaches) {
  std::set<std::string>& written = written_[folder];
  for (const Paths& paths : {differing(folder, {"HEAD"}), undo_changes(folder, target, true)})
    written.insert(paths.begin(), paths.end());
  Paths replaced = differing(folder, {"HEAD", target});
  std::erase_if(replaced, [&](const std::string& path) { return !written.contains(path); });
  const fs::file_time_type before = fs::file_time_type::clock::now();
  if (!replaced.empty()) std::this_thread::sleep_for(kFileTimeGrain);
  Paths arguments{"checkout", "--quiet", "--no-overwrite-ignore", target, "--"};
  if (detaches) arguments.insert(arguments.begin() + 1, "--detach");
  git(folder, arguments);
  set_times(folder, replaced, before);
}

void Checkouts::check_out(const std::string& commit) {
  const Paths moving =
      split(git(top_, {"diff-tree", "-r", "--name-only", "-z", "HEAD", commit, "--"}), '\0');
  for (const auto& [path, wanted] : submodules_of(top_)) {
    if (std::ranges::count(moving, path) > 0) clean_submodule(fmt::format("{}/{}", top_, path));
  }
  move(top_, commit, true);
}

void Checkouts::put_back() { put_back(top_, first()); }

// `usual` is for a submodule that a build was the first to check out.
void Checkouts::put_back(const std::string& folder, const std::string& usual) {
  move(folder, starts_.contains(folder) ? starts_.at(folder).head : usual, false);
  set_times(folder, undo_changes(folder, "HEAD", false), long_ago());
  for (const auto& [path, commit] : submodules_of(folder))
    put_back(fmt::format("{}/{}", folder, path), commit);
}

}  // namespace tickrec::rerun
