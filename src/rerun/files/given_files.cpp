#include "rerun/files/given_files.hpp"

#include <algorithm>
#include <filesystem>

#include "base/files.hpp"
#include "base/text.hpp"
#include "game/io/served_files.hpp"

namespace tickrec::rerun {
namespace {

namespace fs = std::filesystem;

constexpr BytesView kMagic = "tickrec patch 1\n";
constexpr char kBuild = 'B', kFile = 'F', kFolder = 'D', kMember = 'M';

class Tally {
 public:
  void add(uint64_t bytes) {
    bytes_ += bytes;
    if (++count_ <= kMostGivenFiles && bytes_ <= kMostGivenBytes) return;
    fail(Cause::kInvalid,
         "a patch can have {} files, of {} in all. Name a smaller folder, or only those that have "
         "changed",
         kMostGivenFiles, format_size(kMostGivenBytes));
  }

 private:
  uint64_t count_ = 0, bytes_ = 0;
};

// What leads upwards says nothing of where the room had it.
std::string as_an_end(std::string_view path) {
  std::string end = game::plain_path(path);
  while (end.starts_with("../")) end.erase(0, 3);
  return end == "." || end == ".." ? "" : end;
}

GivenGroup group_of_one(std::string_view path, Bytes bytes) {
  const fs::path end = as_an_end(path);
  if (!end.has_filename()) fail(Cause::kInvalid, "'{}' is no path of a file", printable(path));
  return {end.parent_path(), {{end.filename(), std::move(bytes)}}};
}

struct Listed {
  GivenGroup group;
  std::vector<fs::path> sources;
};

Listed list_folder(std::string_view path, const fs::path& folder, Tally& tally) {
  Listed listed{{.folder = as_an_end(path), .is_a_folder = true}};
  for (fs::recursive_directory_iterator entry(folder,
                                              fs::directory_options::follow_directory_symlink);
       entry != fs::end(entry); ++entry) {
    if (entry->path().filename() == ".git") {
      entry.disable_recursion_pending();
    } else if (entry->is_regular_file()) {
      tally.add(entry->file_size());
      listed.sources.push_back(entry->path());
    }
  }
  if (listed.sources.empty())
    fail(Cause::kInvalid, "the folder {} has no files", printable(folder.native()));
  std::ranges::sort(listed.sources);
  for (const fs::path& source : listed.sources)
    listed.group.files.push_back({source.lexically_relative(folder)});
  return listed;
}

Listed list_argument(const std::string& argument, Tally& tally) {
  const size_t equals = fs::exists(argument) ? argument.npos : argument.find('=');
  const bool has_path = equals != argument.npos;
  const std::string path = argument.substr(0, equals);
  const fs::path source = has_path ? argument.substr(equals + 1) : argument;
  if (has_path && (path.empty() || source.empty()))
    fail(Cause::kInvalid, "--file needs PATH=NEW, and '{}' lacks one", printable(argument));
  if (fs::is_directory(source)) return list_folder(has_path ? path : "", source, tally);
  if (!fs::exists(source)) {
    // A shell leaves it alone there.
    fail(Cause::kNotFound, "there is no file or folder {}{}", printable(source.native()),
         source.native().starts_with('~') ? ". After '=', write $HOME for ~" : "");
  }
  if (!fs::is_regular_file(source))
    fail(Cause::kInvalid, "{} is no plain file", printable(source.native()));
  tally.add(fs::file_size(source));
  return {group_of_one(path, {}), {source}};
}

void append_entry(Bytes& packed, char kind, BytesView path, BytesView bytes) {
  ByteWriter out(packed);
  out.fixed(kind);
  out.fixed(static_cast<uint32_t>(path.size()));
  out.fixed(static_cast<uint32_t>(bytes.size()));
  out.raw(path);
  out.raw(bytes);
}

Patch read_entries(ByteReader in) {
  Patch patch;
  GivenFiles groups;
  Tally tally;
  while (!in.done()) {
    const auto kind = in.fixed<char>();
    const auto path_size = in.fixed<uint32_t>(), size = in.fixed<uint32_t>();
    const BytesView path = in.raw(path_size), bytes = in.raw(size);
    if (kind == kBuild) {
      patch.build = SharedBytes::for_processes(Bytes(bytes));
      continue;
    }
    tally.add(size);
    const std::string end = as_an_end(path);
    if (kind == kFile) {
      groups.push_back(group_of_one(path, Bytes(bytes)));
    } else if (kind == kFolder) {
      groups.push_back({.folder = end, .is_a_folder = true});
    } else if (kind == kMember && !groups.empty() && groups.back().is_a_folder && !end.empty() &&
               !end.starts_with('/')) {
      groups.back().files.push_back({end, Bytes(bytes)});
    } else {
      fail(Cause::kInvalid, "the entry '{}' is out of place", printable(path));
    }
  }
  if (groups.empty() || std::ranges::any_of(groups, [](auto& one) { return one.files.empty(); }))
    fail(Cause::kInvalid, "it has no files, or a folder has none");
  patch.files = std::make_shared<const GivenFiles>(std::move(groups));
  return patch;
}

}  // namespace

std::shared_ptr<const GivenFiles> read_given_files(const std::vector<std::string>& arguments) {
  if (arguments.empty()) return nullptr;
  Tally tally;
  std::vector<Listed> all;
  try {
    for (const std::string& argument : arguments) all.push_back(list_argument(argument, tally));
  } catch (const fs::filesystem_error& error) {
    fail(Cause::kInvalid, "--file cannot be read: {}", printable(error.what()));
  }
  GivenFiles groups;
  for (auto& [group, sources] : all) {
    for (size_t place = 0; place < sources.size(); ++place)
      group.files[place].bytes = read_file(sources[place]);
    groups.push_back(std::move(group));
  }
  return std::make_shared<const GivenFiles>(std::move(groups));
}

Bytes pack_patch(BytesView build, const GivenFiles* files) {
  if (files == nullptr) return Bytes(build);
  Bytes packed(kMagic);
  if (!build.empty()) append_entry(packed, kBuild, {}, build);
  for (const GivenGroup& group : *files) {
    if (group.is_a_folder) append_entry(packed, kFolder, group.folder, {});
    for (const auto& [path, bytes] : group.files) {
      append_entry(packed, group.is_a_folder ? kMember : kFile,
                   group.is_a_folder ? path : (fs::path(group.folder) / path).native(), bytes);
    }
  }
  return packed;
}

Patch unpack_patch(const SharedBytes& packed) {
  if (!packed.view().starts_with(kMagic)) return {packed};
  try {
    return read_entries(ByteReader(BytesView(packed).substr(kMagic.size())));
  } catch (const Error& error) {
    fail(Cause::kInvalid, "the patch cannot be read: {}", error.what());
  }
}

}  // namespace tickrec::rerun
