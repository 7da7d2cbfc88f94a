#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "os/disk.hpp"

namespace tickrec::uplink {

// A map from short keys to bytes, in a file that outlives the process. Every change is atomic when
// the process is killed. Nothing is synced, since the file is memory that the room holds open.
//
// The file is a table of slots, then the values. A value is written first, and exists from the one
// small write that makes a slot point at it.
class Spool {
 public:
  static constexpr size_t kMaxKeyBytes = 46;

  // On a disk, giving space back costs more than using it again.
  enum class FreeSpace : uint8_t { kGiveBack, kKeep };
  // With no value, the key was erased.
  using Watcher = std::function<void(BytesView key, std::optional<BytesView> value)>;

  Spool(std::shared_ptr<os::File> file, uint32_t slots,
        FreeSpace free_space = FreeSpace::kGiveBack);

  // From now on `watcher` is told of each change, in order. It may be null.
  void watch(Watcher watcher) { watcher_ = std::move(watcher); }

  // Throws kDiskFull if every slot is taken.
  void put(BytesView key, BytesView value);
  std::optional<Bytes> get(BytesView key) const;
  // Reads the value of `key` later, on any thread. The key must exist, and be left alone till then.
  std::function<Bytes()> reader(BytesView key) const;
  void erase(BytesView key);

  // The puts and erasures that `changes` makes happen together, once it returns. Until then it does
  // not see them. Each value is written twice, so this is for small ones.
  void atomically(const std::function<void()>& changes);

  // In order.
  std::vector<Bytes> keys(BytesView prefix) const;
  std::optional<uint64_t> size_of(BytesView key) const;

 private:
  struct Extent {
    uint64_t offset = 0;
    uint64_t size = 0;
  };
  struct Place {
    uint32_t slot = 0;
    Extent value;
  };

  void load_table();
  void find_gaps();
  void finish_changes();
  uint32_t take_slot();
  Extent allocate(uint64_t size);
  void release(Extent extent);

  std::shared_ptr<os::File> file_;
  uint32_t slots_;
  FreeSpace free_space_;
  Watcher watcher_;
  uint32_t slots_used_ = 0;  // The slots from here on were never written.
  std::set<uint32_t> free_slots_;
  std::map<Bytes, Place, std::less<>> places_;
  std::map<uint64_t, uint64_t> gaps_;  // From start to end. The last one is endless.
  std::optional<Bytes> changes_;       // Within atomically().
};

}  // namespace tickrec::uplink
