#pragma once

#include <set>
#include <vector>

#include "protocol/recorder.pb.h"
#include "recorder/disk/volume.hpp"
#include "recorder/store/tombstone_file.hpp"

namespace tickrec::recorder {

// Tombstones that are on disk alone (rule 12), in a few sorted files. Memory and the time to open
// it depend on how many files there are, which grows as the logarithm of the tombstones. Only one
// task may write, with add() and tidy().
class TombstoneArchive {
 public:
  using Found = protocol::ListTombstones::Reply;

  TombstoneArchive(os::Host& host, os::Path folder, Volume& volume)
      : host_(host), folder_(std::move(folder)), volume_(volume) {}
  void open();

  // They are synced when it ends. `rows` are in order. Throws kDiskFull or kSystem.
  os::Task<> add(std::vector<TombstoneRow> rows);
  // Merges files that are of about one size, and writes damaged or deleted ones again. Throws as
  // add().
  os::Task<> tidy();
  // Reads some pages from the device, after those of the call before. Returns how many bytes that
  // was, and 0 once at the end of each pass.
  os::Task<uint64_t> scrub();

  os::Task<Found> find(std::vector<MarkId> marks) const;
  // Those of up to `limit` marks from `first` to `last`, with `recent` merged in.
  os::Task<Found> list(MarkId first, MarkId last, size_t limit,
                       std::vector<TombstoneRow> recent) const;

  uint64_t bytes() const;
  // It changes whenever tombstones are added, and is 0 while there are none.
  uint64_t generation() const { return generation_; }
  uint64_t lost_pages() const { return lost_pages_; }

 private:
  os::Path path_of(SegmentId id, std::string_view suffix) const;
  std::vector<TombstoneFile> files_to_merge() const;
  os::Task<> write(std::vector<TombstoneFile> inputs, std::vector<TombstoneRow> rows);
  os::Task<> fill(TombstoneFile& file, std::shared_ptr<std::optional<TombstonePacker>> packer);
  os::Task<> take_room(uint64_t bytes);
  os::Task<> remove_unwanted();

  os::Host& host_;
  os::Path folder_;
  Volume& volume_;
  std::vector<TombstoneFile> files_;
  std::set<SegmentId> damaged_;
  // Their space counts as used until their removal is synced.
  std::vector<TombstoneFile> unwanted_;
  std::pair<SegmentId, uint32_t> next_scrubbed_{};  // A file, and a page of it.
  uint64_t generation_ = 0;
  uint64_t lost_pages_ = 0;
};

}  // namespace tickrec::recorder
