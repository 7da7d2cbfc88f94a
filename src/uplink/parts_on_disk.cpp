#include "uplink/parts_on_disk.hpp"

#include <xxhash.h>

#include "base/log.hpp"

namespace tickrec::uplink {

PartsOnDisk::PartsOnDisk(const LiveSession& session)
    : disk_(session.host.disk), sessions_folders_(session.options.rescue_folders) {
  if (const std::optional<Bytes> list = session.spool.get(kSpoolKey)) take(PartList::decode(*list));
}

void PartsOnDisk::set(Spool& spool, const PartList& list) {
  if (list.parts.empty()) return;
  spool.put(kSpoolKey, list.encode());
  take(list);
}

void PartsOnDisk::take(const PartList& list) {
  folders_ = {list.own_folder};
  // A sender may have the unsent folder at another path, or on another machine.
  for (const os::Path& parent : sessions_folders_) {
    if (parent != list.own_folder.parent_path())
      folders_.push_back(parent / list.own_folder.filename());
  }
  machine_folder_ = list.machine_folder;
  if (!machine_folder_.empty()) folders_.push_back(machine_folder_);
  for (const Part& part : list.parts) parts_[part.id].part = part;
}

std::optional<uint64_t> PartsOnDisk::raw_size_of(const ObjectId& id) const {
  return has(id) ? std::optional(parts_.at(id).part.raw_bytes) : std::nullopt;
}

// Each goes to several recorders, so it gets a SHA-256 only the first time. It can rot after that.
std::optional<Bytes> PartsOnDisk::read(const ObjectId& id) const {
  const Known& known = parts_.at(id);
  for (const os::Path& folder : folders_) {
    try {
      Bytes content =
          disk_.open_to_read(folder / known.part.name)->read(Part::kHeadBytes, known.part.bytes);
      const uint64_t checksum = XXH3_64bits(content.data(), content.size()) | 1U;
      if (known.checksum == checksum || format::object_id(content) == id) {
        known.checksum = checksum;
        return content;
      }
      // Or the machine's next room would take it too.
      if (folder == machine_folder_) disk_.remove(folder / known.part.name);
    } catch (const Error& error) {
      log::debug("a part was not read", "error", error.what());
    }
  }
  return std::nullopt;
}

// One that has gone may not be needed, so it is no reason to keep nothing.
os::Task<> PartsOnDisk::sync() const {
  if (parts_.empty()) co_return;
  const os::Path& folder = folders_.front();
  try {
    const std::vector<std::string> names = disk_.list(folder);
    for (const std::string& name : names) disk_.open_to_read(folder / name)->start_writeback(0, 0);
    for (const std::string& name : names) {
      const std::shared_ptr<os::File> file = disk_.open_to_read(folder / name);
      co_await file->sync();
    }
    co_await disk_.sync_folder(folder);
    co_await disk_.sync_folder(folder.parent_path());
  } catch (const Error& error) {
    log::warning("an unsent session's build may not outlast a power cut", "why", error.what());
  }
}

}  // namespace tickrec::uplink
