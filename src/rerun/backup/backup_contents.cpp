#include "rerun/backup/backup_contents.hpp"

#include <unordered_map>

#include "format/window.hpp"
#include "rerun/source/object_folder.hpp"

namespace tickrec::rerun {
namespace {

// Each object of a batch is an open file.
constexpr size_t kBatchObjects = 64;

os::Task<std::vector<Bytes>> read_objects(const ObjectFolder& objects, std::vector<ObjectId> ids) {
  std::vector<Bytes> contents;
  for (const ObjectId& id : ids) {
    const std::optional<format::Object> object = objects.find(id);
    contents.push_back(object ? object->content() : "");
  }
  co_return contents;
}

class FolderContents : public BackupContents {
 public:
  FolderContents(const std::filesystem::path& path, bool writes) : objects_(path) {
    if (writes) objects_.begin_writing();
  }

  size_t check(Check /*check*/) override { return objects_.check(); }

  bool has_all(const MarkId& /*mark*/, const std::vector<ObjectId>& ids) override {
    return std::ranges::all_of(ids, [this](const ObjectId& id) { return objects_.has(id); });
  }

  uint64_t copy(Recording& recording, const format::Hold& hold) override {
    std::vector<protocol::Wanted> wanted;
    for (const format::Piece& piece : hold.pieces()) protocol::want(wanted, piece);
    // The disk is not waited for inside a fetch, where that would count against the holders.
    std::vector<protocol::Wanted> batch;
    std::unordered_set<ObjectId> seen;
    uint64_t bytes = 0;
    for (const protocol::Wanted& object : wanted) {
      if (seen.insert(object.id).second && !objects_.has(object.id)) batch.push_back(object);
      if (batch.empty() || (batch.size() < kBatchObjects && &object != &wanted.back())) continue;
      auto fetched = fetch_for_backup(recording, hold, std::exchange(batch, {}));
      std::erase_if(fetched, [&](const format::Object& each) { return objects_.has(each.id()); });
      objects_.add(fetched);
      for (const format::Object& each : fetched) bytes += each.size();
    }
    return bytes;
  }

  protocol::ObjectSource source_of(const MarkId& /*mark*/) override {
    return std::bind_front(read_objects, std::cref(objects_));
  }

  void prune(const std::set<MarkId>& /*gone*/, const std::unordered_set<ObjectId>& named) override {
    for (const ObjectId& id : objects_.ids()) {
      if (!named.contains(id)) objects_.remove(id);
    }
  }

 private:
  ObjectFolder objects_;
};

}  // namespace

std::vector<format::Object> fetch_for_backup(Recording& recording, const format::Hold& hold,
                                             std::vector<protocol::Wanted> batch) {
  std::unordered_map<ObjectId, format::Object> arrived;
  recording.fetch_all(
      batch, [&](const format::Object& each) { arrived.emplace(each.id(), each); },
      fmt::format("what it holds of {}", format::window_of(hold)));
  std::vector<format::Object> fetched;
  fetched.reserve(batch.size());
  for (const protocol::Wanted& wanted : batch) fetched.push_back(arrived.at(wanted.id));
  return fetched;
}

std::unique_ptr<BackupContents> contents_in_folder(const std::filesystem::path& path, bool writes) {
  return std::make_unique<FolderContents>(path, writes);
}

}  // namespace tickrec::rerun
