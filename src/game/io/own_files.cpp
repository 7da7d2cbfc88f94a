#include "game/io/own_files.hpp"

#include <algorithm>
#include <ranges>

namespace tickrec::game {
namespace {

using Path = std::filesystem::path;

// An absolute path is taken to be any relative one that it ends with.
bool is_same(const Path& one, const Path& other) {
  if (one.is_absolute() == other.is_absolute()) return one == other;
  std::string_view tail = (one.is_absolute() ? other : one).native();
  while (tail.starts_with("../")) tail.remove_prefix(3);
  return (one.is_absolute() ? one : other).native().ends_with('/' + std::string(tail));
}

}  // namespace

Path OwnFiles::whole(std::string_view path) const {
  const Path normal = (folder_ / path).lexically_normal();
  return normal.has_filename() ? normal : normal.parent_path();
}

void OwnFiles::note(std::string_view path, bool exists) { note_whole(whole(path), exists); }

void OwnFiles::note_whole(const Path& path, bool exists) {
  std::vector<File>& namesakes = files_[path.filename()];
  std::erase_if(namesakes, [&](const File& file) { return file.path == path; });
  namesakes.push_back({path, exists});
}

void OwnFiles::note_rename(std::string_view path, std::string_view new_path) {
  const Path from = whole(path), to = whole(new_path);
  std::vector<std::pair<Path, Path>> moved{{from, to}};
  for (const auto& [name, namesakes] : files_) {
    for (const File& file : namesakes) {
      for (Path folder = file.path.parent_path(); file.exists && folder.has_relative_path();
           folder = folder.parent_path()) {
        if (is_same(folder, from))
          moved.emplace_back(file.path, to / file.path.lexically_relative(folder));
      }
    }
  }
  for (const auto& [before, after] : moved) {
    note_whole(before, false);
    note_whole(after, true);
  }
}

std::optional<bool> OwnFiles::exists(std::string_view path) const {
  const Path wanted = whole(path);
  if (const auto namesakes = files_.find(wanted.filename()); namesakes != files_.end()) {
    for (const File& file : std::views::reverse(namesakes->second)) {
      if (is_same(file.path, wanted)) return file.exists;
      if (has_links_) return std::nullopt;
    }
  }
  if (doubted_names_.contains("") || doubted_names_.contains(wanted.filename()))
    return std::nullopt;
  return false;
}

std::optional<bool> OwnFiles::has_left_there(std::string_view path) const {
  const Path wanted = whole(path);
  const auto namesakes = files_.find(wanted.filename());
  const auto is_it = [&](const File& file) { return is_same(file.path, wanted); };
  return namesakes != files_.end() && std::ranges::any_of(namesakes->second, is_it) ? exists(path)
                                                                                    : std::nullopt;
}

bool OwnFiles::may_be_locked(int slot, std::string_view path) const {
  const Path wanted = whole(path);
  return std::ranges::any_of(locked_, [&](const auto& lock) {
    const auto& [holder, held] = lock;
    return holder != slot &&
           (has_links_ ? held.filename() == wanted.filename() : is_same(held, wanted));
  });
}

}  // namespace tickrec::game
