#pragma once

#include <filesystem>
#include <mutex>
#include <optional>
#include <unordered_set>
#include <vector>

#include "format/object.hpp"

namespace tickrec::rerun {

// Nothing unless `name` is a whole id, in hex.
template <typename Id>
std::optional<Id> id_in_name(const std::string& name) {
  if (name.size() != 2 * Id::kSize ||
      name.find_first_not_of("0123456789abcdef") != std::string::npos)
    return std::nullopt;
  return Id::parse(name);
}

// A backup's objects, each in a file that its id names. See docs/formats/backup.md.
// Threads may share it. Any number of processes may read the folder, but only one may write to it.
class ObjectFolder {
 public:
  explicit ObjectFolder(const std::filesystem::path& backup) : folder_(backup / "objects") {}

  // Reads every object, and returns how many are damaged or cannot be read. They stay until add()
  // replaces them, since the trouble may pass.
  size_t check();
  // If so, it was whole when it was written and checked, and survives a power loss.
  bool has(const ObjectId& id) const;
  // Nothing if it is absent or damaged.
  std::optional<format::Object> find(const ObjectId& id) const;
  std::vector<ObjectId> ids() const;

  // The writer calls it first. It deletes what an earlier writer left unfinished.
  void begin_writing();
  void add(const std::vector<format::Object>& objects);
  void remove(const ObjectId& id);

 private:
  std::filesystem::path path_of(const ObjectId& id) const;

  const std::filesystem::path folder_;
  mutable std::mutex naming_;  // Held from a file's rename until that is synced.
  std::unordered_set<ObjectId> damaged_;
};

}  // namespace tickrec::rerun
