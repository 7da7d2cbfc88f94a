#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <unordered_map>

#include "base/fd.hpp"
#include "format/packer.hpp"
#include "uplink/packing/parts.hpp"

namespace tickrec::uplink {

// Packs parts into files, once on a machine. A part is known by the hash of its bytes. One that the
// machine's folder has costs only that hash, a check of its file and a hard link. The others are
// compressed on all cores, and then linked into the machine's folder too. What the disk does not
// take stays in memory, and so do the first parts that have no source: a file could rot.
class DiskPacker final : public format::Packer {
 public:
  // Either folder may be empty. With more than `most_bytes_in_memory` there, it throws kDiskFull.
  DiskPacker(os::Path own_folder, os::Path machine_folder, uint64_t most_bytes_in_memory);

  size_t add(BytesView part) override { return add(part, false); }
  size_t add_sourceless(BytesView part) override;
  ObjectId id_of(size_t number) override;
  // Each object once.
  PackedParts finish() &&;
  // How many it had to compress, so far.
  size_t compressed_parts() const { return compressed_parts_; }

 private:
  struct Packed {
    Part part;
    Bytes content;  // If it is not on the disk.
  };
  struct Job {
    size_t number = 0;
    std::string name;
    uint64_t place_of_claim = 0;
    Bytes raw;
    bool stays_in_memory = false;
  };

  size_t add(BytesView part, bool stays_in_memory);
  std::optional<Part> take_from_machine(const std::string& name, uint64_t raw_bytes) const;
  Fd claim(const Job& job);
  Packed pack(const Job& job);
  void write(const Part& part, BytesView content) const;
  void work(const std::stop_token& stop);
  template <typename Condition>
  void await(std::unique_lock<std::mutex>& lock, Condition condition);

  const os::Path own_folder_;
  const os::Path machine_folder_;
  const uint64_t most_bytes_in_memory_;
  const size_t most_workers_;
  std::unordered_map<std::string, size_t> numbers_;
  uint64_t sourceless_bytes_ = 0;
  std::atomic<bool> waits_for_claims_ = true;
  std::atomic<size_t> compressed_parts_ = 0;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Job> jobs_;
  std::vector<std::optional<Packed>> packed_;
  uint64_t bytes_in_memory_ = 0;
  std::exception_ptr failure_;
  std::vector<std::jthread> workers_;
};

}  // namespace tickrec::uplink
