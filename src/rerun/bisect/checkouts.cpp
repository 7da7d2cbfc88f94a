#include "rerun/bisect/checkouts.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <filesystem>

#include "base/error.hpp"
#include "base/text.hpp"
#include "rerun/bisect/git.hpp"

namespace tickrec::rerun {
namespace {

namespace fs = std::filesystem;
using Paths = std::vector<std::string>;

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

// The stash list stays as it is, since the user's own changes may be on top of it.
void Checkouts::clear_way(const std::string& folder, const std::string& target) const {
  const auto found = starts_.find(folder);
  const Start start = found == starts_.end() ? Start() : found->second;
  for (const auto& [path, commit] : submodules_of(folder))
    clear_way(fmt::format("{}/{}", folder, path), "HEAD");
  if (start.has_changes) return;
  // A file that one commit's build makes may be checked in at another.
  Paths made = differing(folder, {"--diff-filter=A", "HEAD", target});
  std::erase_if(made, [&](const std::string& path) {
    const fs::file_status status = symlink_status(fs::path(folder) / path);
    return !exists(status) || is_directory(status) || is_among(start.spared, path);
  });
  if (!made.empty()) for_paths(folder, {"add", "--force"}, made);
  const Paths changed = differing(folder, {"HEAD"});
  if (changed.empty()) return;
  const std::string kept = git(folder, {"stash", "create"});
  for_paths(folder, {"restore", "--source=HEAD", "--staged", "--worktree"}, changed);
  std::fprintf(stderr, "Undid changes to %s. To have them, run in %s: git stash apply %s\n",
               printable(fmt::to_string(fmt::join(changed, ", "))).c_str(),
               printable(folder).c_str(), kept.c_str());
}

void Checkouts::check_out(const std::string& commit) const {
  clear_way(top_, commit);
  git(top_, {"checkout", "--quiet", "--no-overwrite-ignore", "--detach", commit, "--"});
}

void Checkouts::put_back() const { put_back(top_, first()); }

// `usual` is for a submodule that a build was the first to check out.
void Checkouts::put_back(const std::string& folder, const std::string& usual) const {
  const std::string& head = starts_.contains(folder) ? starts_.at(folder).head : usual;
  clear_way(folder, head);
  git(folder, {"checkout", "--quiet", "--no-overwrite-ignore", head, "--"});
  for (const auto& [path, commit] : submodules_of(folder))
    put_back(fmt::format("{}/{}", folder, path), commit);
}

}  // namespace tickrec::rerun
