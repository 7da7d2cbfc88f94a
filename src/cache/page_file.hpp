#pragma once

#include <map>
#include <vector>

#include "os/disk.hpp"
#include "os/loop.hpp"

namespace tickrec::cache {

// Where a cache is kept. With no folder, it is kept in memory.
struct Place {
  os::Disk* disk = nullptr;
  os::Path folder;
  uint64_t seed = 0;  // A cache that was saved with another is ignored.
};

// Numbered pages that are saved all at once, and read back exactly as they were saved or not at
// all. A page that changes goes to a new place in the file, and a map names the place and the hash
// of each. So a power cut, a copy of a folder in use or a bad sector cannot mix two states.
// docs/formats/gateway-index.md has the layout.
class PageFile {
 public:
  static constexpr size_t kPageBytes = 4096;

  // It has what was last saved there, or nothing. It does not throw.
  explicit PageFile(Place place);

  size_t size() const { return map_.size(); }
  // Throws kDamaged or kSystem.
  Bytes read(size_t number) const;
  // A page that the disk refuses stays in memory, until a save() can write it.
  void write(size_t number, BytesView page);
  void resize(size_t pages);
  // Forgets every page, also those that were saved.
  void clear();
  // From now on nothing is written to disk. It must be empty.
  void give_up_disk(std::string why);

  // Saves the pages as they are when it starts. One at a time. If it throws, an earlier state
  // stays.
  os::Task<> save(os::Loop& loop);
  // Why pages are not on disk, or not saved. Empty if they are, or if there is no folder.
  const std::string& trouble() const { return trouble_; }

 private:
  static constexpr uint32_t kNowhere = UINT32_MAX;
  struct Entry {
    uint64_t hash = 0;
    uint32_t slot = kNowhere;
    uint32_t generation = 0;  // How many saves had begun when it got that slot.
  };

  void open();
  void load_map();
  void write_to_disk(Entry& entry, BytesView page);
  void vacate(Entry& entry);
  Bytes header_of(BytesView entries) const;
  os::Task<> write_map(os::Loop& loop, Bytes entries);

  Place place_;
  std::shared_ptr<os::File> file_;
  std::vector<Entry> map_;
  std::map<size_t, Bytes> in_memory_;
  uint32_t generation_ = 0;
  uint32_t slots_ = 0;
  std::vector<uint32_t> free_;
  std::vector<uint32_t> vacated_;  // Some map on disk may still name them.
  std::string trouble_;
};

}  // namespace tickrec::cache
