#include "rerun/source/object_folder.hpp"

#include <fcntl.h>

#include <map>

#include "base/files.hpp"
#include "base/limits.hpp"
#include "base/text.hpp"

namespace tickrec::rerun {

namespace fs = std::filesystem;

fs::path ObjectFolder::path_of(const ObjectId& id) const {
  const std::string name = id.hex();
  return folder_ / name.substr(0, 2) / name;
}

size_t ObjectFolder::check() {
  const auto is_whole = [&](const ObjectId& id) {
    try {
      return find(id).has_value();
    } catch (const std::runtime_error&) {
      return false;
    }
  };
  const std::lock_guard lock(naming_);
  for (const ObjectId& id : ids()) {
    if (!is_whole(id)) damaged_.insert(id);
  }
  return damaged_.size();
}

bool ObjectFolder::has(const ObjectId& id) const {
  const std::lock_guard lock(naming_);
  return !damaged_.contains(id) && fs::exists(path_of(id));
}

std::optional<format::Object> ObjectFolder::find(const ObjectId& id) const {
  const fs::path path = path_of(id);
  if (!fs::is_regular_file(path) || fs::file_size(path) > limits::kMessageBytes)
    return std::nullopt;
  format::Object object(read_file(path));
  if (object.id() != id) return std::nullopt;
  return object;
}

std::vector<ObjectId> ObjectFolder::ids() const {
  std::vector<ObjectId> ids;
  for (const fs::directory_entry& file : fs::recursive_directory_iterator(folder_)) {
    if (const auto id = id_in_name<ObjectId>(file.path().filename())) ids.push_back(*id);
  }
  return ids;
}

void ObjectFolder::begin_writing() {
  fs::remove_all(folder_ / "drafts");
  fs::create_directories(folder_ / "drafts");
  sync_name(folder_);
  sync_name(folder_ / "drafts");
  // A writer that was killed may have left names that are not synced.
  for (const fs::directory_entry& group : fs::directory_iterator(folder_)) {
    if (group.is_directory()) sync_name(group.path() / "any");
  }
}

// All are written before the first is synced, so that they share their waits for the disk.
void ObjectFolder::add(const std::vector<format::Object>& objects) {
  const std::string doing = "write to " + printable(folder_.native());
  std::vector<std::pair<std::string, Fd>> drafts;
  for (const format::Object& object : objects) {
    std::string name = folder_ / "drafts/XXXXXX";
    Fd file(mkostemp(name.data(), O_CLOEXEC), doing);
    write_all(file.get(), object.content());
    sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
    drafts.emplace_back(std::move(name), std::move(file));
  }
  for (const auto& [name, file] : drafts) {
    if (fsync(file.get()) != 0) fail_errno(doing);
  }
  const std::lock_guard lock(naming_);
  std::map<fs::path, fs::path> new_name_in;
  for (size_t place = 0; place < objects.size(); ++place) {
    const fs::path path = path_of(objects[place].id());
    if (fs::create_directory(path.parent_path())) new_name_in[folder_] = path.parent_path();
    fs::rename(drafts[place].first, path);
    damaged_.erase(objects[place].id());
    new_name_in[path.parent_path()] = path;
  }
  for (const auto& [folder, name] : new_name_in) sync_name(name);
}

void ObjectFolder::remove(const ObjectId& id) { fs::remove(path_of(id)); }

}  // namespace tickrec::rerun
