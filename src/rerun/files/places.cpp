#include "rerun/files/places.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <filesystem>

#include "base/error.hpp"
#include "base/text.hpp"

namespace tickrec::rerun {
namespace {

namespace fs = std::filesystem;

std::string some_of(const std::vector<std::string>& paths) {
  constexpr size_t kMostNamed = 5;
  std::vector<std::string> names;
  for (const std::string& path : paths) {
    names.push_back(names.size() < kMostNamed ? printable(path) : "and more");
    if (names.size() > kMostNamed) break;
  }
  return fmt::to_string(fmt::join(names, ", "));
}

std::string without_end(const std::string& path, std::string_view end) {
  return end.empty() ? path : path.substr(0, std::max<size_t>(path.size() - end.size() - 1, 1));
}

// The folder in which the room found most of the group's files, or else looked for most.
std::optional<std::string> folder_by_files(const GivenGroup& group, const RoomFiles& room) {
  std::multimap<std::string_view, std::string_view> by_name;
  for (const GivenFile& file : group.files) by_name.emplace(last_part_of(file.path), file.path);
  const std::string as_written = path_within(room.working_folder(), group.folder);
  std::map<std::string, std::tuple<size_t, bool, size_t>> fits;
  for (const auto& [path, file] : room.namesakes()) {
    for (auto [given, end] = by_name.equal_range(last_part_of(path)); given != end; ++given) {
      if (!is_end_of(given->second, path)) continue;
      const std::string folder = without_end(path, given->second);
      if (!is_end_of(group.folder, folder)) continue;
      auto& [found, is_as_written, missing] = fits[folder];
      ++(file.was_found ? found : missing);
      is_as_written = folder == as_written;
    }
  }
  if (fits.empty()) return std::nullopt;
  const auto best = std::ranges::max_element(fits, {}, [](auto& fit) { return fit.second; });
  std::vector<std::string> rivals;
  for (const auto& [folder, fit] : fits) {
    const auto example_in = [&](auto& place) { return path_within(place, group.files[0].path); };
    if (fit == best->second &&
        (folder == best->first || !room.are_one_file(example_in(folder), example_in(best->first))))
      rivals.push_back(group.is_a_folder ? folder : example_in(folder));
  }
  if (rivals.size() == 1) return best->first;
  fail(Cause::kInvalid, "{} could be any of the room's {}. Say which, as in --file {}=NEW",
       group.is_a_folder ? "the folder" : printable(group.files[0].path), some_of(rivals),
       printable(rivals.front()));
}

// For files that are all new: the room's one folder that is theirs, or that leads to theirs.
std::optional<std::string> folder_by_name(const GivenGroup& group, const RoomFiles& room) {
  if (group.folder.starts_with('/')) return group.folder;
  for (fs::path known = group.folder; !known.empty(); known = known.parent_path()) {
    std::vector<std::string> fitting;
    for (const std::string& folder : room.folders()) {
      if (is_end_of(known.native(), folder)) fitting.push_back(folder);
    }
    if (std::ranges::count(fitting, path_within(room.working_folder(), known.native())) > 0) break;
    if (fitting.size() == 1)
      return path_within(without_end(fitting.front(), known.native()), group.folder);
    if (fitting.empty()) continue;
    fail(Cause::kInvalid, "{} could be any of the room's {}. Give more of its path",
         printable(known.native()), some_of(fitting));
  }
  return std::nullopt;
}

}  // namespace

std::vector<std::string> folders_for(const GivenFiles& given, const RoomFiles& room) {
  std::vector<std::optional<std::string>> found;
  // What the paths of new files are taken to start from: the same as those of the others.
  std::optional<std::string> base;
  for (const GivenGroup& group : given) {
    found.push_back(folder_by_files(group, room));
    if (!base && found.back() && !group.folder.starts_with('/'))
      base = without_end(*found.back(), group.folder);
  }
  std::vector<std::string> folders;
  for (const GivenGroup& group : given) {
    std::optional<std::string> folder = found[folders.size()];
    if (!folder) folder = folder_by_name(group, room);
    if (!folder && group.is_a_folder && group.folder.empty()) {
      fail(Cause::kInvalid,
           "the room used none of the folder's files, such as {}.{} If they are all new, say where "
           "they go, with --file PATH=FOLDER",
           printable(group.files[0].path), hint_for(group.files[0], room));
    }
    folders.push_back(
        folder.value_or(path_within(base.value_or(room.working_folder()), group.folder)));
  }
  return folders;
}

std::string hint_for(const GivenFile& file, const RoomFiles& room) {
  const fs::path name = last_part_of(file.path);
  std::vector<std::string> alike, of_its_kind, any;
  for (const auto& [path, namesake] : room.namesakes()) {
    if (namesake.was_found && last_part_of(path) == name.native()) alike.push_back(path);
  }
  for (const std::string& path : room.examples())
    (fs::path(path).extension() == name.extension() ? of_its_kind : any).push_back(path);
  const auto& best = !alike.empty() ? alike : !of_its_kind.empty() ? of_its_kind : any;
  return best.empty() ? " It read no files." : fmt::format(" It did read {}.", some_of(best));
}

}  // namespace tickrec::rerun
