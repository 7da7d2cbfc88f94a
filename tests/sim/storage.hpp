#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "sim/scheduler.hpp"

namespace tickrec::sim {

// A file's bytes, in sparse pages that copies share.
struct Content {
  static constexpr size_t kPageBytes = 4096;
  using Page = std::array<char, kPageBytes>;

  Bytes read(uint64_t offset, size_t count) const;
  void write(uint64_t offset, BytesView bytes);
  void zero(uint64_t offset, uint64_t count);
  void resize(uint64_t new_size);

  uint64_t size = 0;
  std::map<uint64_t, std::shared_ptr<Page>> pages;
};

struct Inode {
  Content cached;   // What reads see.
  Content durable;  // What is certain to survive a power loss.
  uint64_t syncs_begun = 0;
  uint64_t newest_durable_sync = 0;
  const void* locked_by = nullptr;
  std::optional<uint64_t> bad_sector;  // A read of the byte at this offset fails.
};

// One machine's disk. It outlives the processes that use it.
class Storage {
 public:
  using Names = std::map<os::Path, std::shared_ptr<Inode>>;

  // Each unsynced page is kept, lost or torn, and each unsynced change of name kept or lost.
  void lose_power(SeededRandom& random);
  // An independent copy of the files as they read now.
  Storage copy() const;
  // An independent copy of what the worst power loss would leave.
  Storage durable_copy() const;
  // Inverts one byte of a random file. False if there are no bytes.
  bool damage(SeededRandom& random);
  // Inverts the first byte of `bytes` wherever they are. Returns how many places that is.
  int rot(BytesView bytes);
  uint64_t used_bytes() const;

  Names names;
  Names durable_names;
  uint64_t peak_bytes = 0;  // In whole blocks, as a file system would give them.
  uint64_t capacity_bytes = UINT64_MAX / 2;
  unsigned syncs_to_fail = 0;  // Each forgets the file's unsynced writes, as Linux does.
  bool folder_syncs_fail = false;
  size_t most_files = SIZE_MAX;           // As when inodes run out.
  bool read_only = false;                 // Only open_to_read() opens a file, and writes fail.
  std::optional<os::Path> frozen_folder;  // Nothing in it can be renamed or removed.
  bool reads_fail = false;
  bool syncs_hang = false;
  // What free_bytes() says in place of the truth. It knows neither quotas nor what is kept for
  // root.
  std::optional<uint64_t> claimed_free_bytes;
  os::Duration added_to_syncs{};
  os::Duration longest_sync = std::chrono::milliseconds(4);
};

// A process's way to a Storage. Its syncs take time on `loop`, and die with it.
std::unique_ptr<os::Disk> make_disk(Storage& storage, os::Loop& loop, os::Random& random);

}  // namespace tickrec::sim
