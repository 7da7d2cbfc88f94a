#pragma once

#include <optional>
#include <set>
#include <string>

#include "os/host.hpp"
#include "os/scope.hpp"
#include "recorder/disk/sync_timer.hpp"

namespace tickrec::recorder {

// Nothing if the device cannot give the bytes. Other failures throw.
std::optional<Bytes> read_unless_damaged(os::File& file, uint64_t offset, size_t size);

// Finds out whether a folder's disk still works. A disk can die or hang under a live process, whose
// memory then goes on listing copies that nobody can read.
class DiskHealth {
 public:
  // While one lives, the disk owes an answer.
  class [[nodiscard]] Awaited {
   public:
    explicit Awaited(DiskHealth& health)
        : health_(health), entry_(health.awaited_since_.insert(health.seconds_)) {}
    Awaited(const Awaited&) = delete;
    ~Awaited() { health_.awaited_since_.erase(entry_); }

   private:
    DiskHealth& health_;
    std::multiset<uint64_t>::iterator entry_;
  };

  DiskHealth(os::Host& host, const os::Path& folder)
      : host_(host), path_(folder / "probe"), tasks_(host.loop) {}
  void start();

  // Writes a small file, syncs it and reads it back from the device. Throws if the disk cannot.
  os::Task<> probe();
  // Repeats `work` until it succeeds. The disk is failing if that takes long.
  os::Task<> insist(std::function<os::Task<>()> work);
  // It is too slow for anyone to wait for, though it may not have failed.
  bool is_stalled() const;
  // Why the disk is not to be relied on; empty if it works.
  const std::string& failure() const { return failure_; }
  SyncTimer& syncs() { return syncs_; }
  const SyncTimer& syncs() const { return syncs_; }

 private:
  bool has_waited(uint64_t seconds) const;
  os::Task<> keep_probing();
  os::Task<> keep_time();

  os::Host& host_;
  const os::Path path_;
  // Those that this process has run for. A pause of the process is not the disk's fault.
  uint64_t seconds_ = 0;
  std::multiset<uint64_t> awaited_since_;
  std::string last_error_;  // Of work that has yet to succeed.
  std::string failure_;
  SyncTimer syncs_{host_.loop};
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
