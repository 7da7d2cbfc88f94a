#pragma once

#include <map>

#include "ledger/keeper/file_format.hpp"
#include "ledger/table.hpp"
#include "os/host.hpp"
#include "os/scope.hpp"

namespace tickrec::ledger {

// The part of a recorder's budget that a keeper's files take.
class Space {
 public:
  virtual ~Space() = default;
  // Throws kDiskFull if the files may not grow by so much.
  virtual void require(uint64_t bytes) = 0;
  virtual void take(uint64_t bytes) = 0;
  virtual void give_back(uint64_t bytes) = 0;
  virtual uint64_t file_bytes() const = 0;
  // As in Canvass.Reply.
  virtual uint64_t room_bytes() const = 0;
};

// A keeper's rows, head, promise and vote: in memory, and as a log in numbered files. The live rows
// of the oldest files are written again at the end, so the log never needs room for two tables.
// A crash leaves the state as of some write since the last sync(). Damage costs rows, which
// is_whole() shows, or else makes it an old disk.
class Storage {
 public:
  // `space` must outlive it.
  Storage(os::Host& host, os::Path folder, Space& space);
  // Reads the folder. Call it first, and again if it throws.
  os::Task<> open();

  // It takes effect in memory at once. If it throws, nothing has changed.
  void write(const Stored& record);
  // Makes all earlier writes durable. If it throws, a later call may still do so.
  os::Task<> sync();

  const Rows& rows() const { return rows_; }
  const Head& head() const { return state_.head(); }
  const Ballot& promise() const { return state_.promise(); }
  // On the entry after the head. Null if there is none.
  const Vote* vote() const { return state_.has_vote() ? &state_.vote() : nullptr; }
  // It has every row as of its head.
  bool is_whole() const { return state_.has_head() && rows_.sum() == head().rows_sum(); }
  // The disk has no room for another file, so the one that is being written is the last.
  bool is_on_reserve() const { return found_no_room_ && !files_.contains(current_ + 1); }

 private:
  struct File {
    std::shared_ptr<os::File> handle;
    uint64_t bytes = 0;  // Allocated.
    uint64_t used_bytes = 0;
    Bytes unsynced;                  // The end of those, which a failed sync may have lost.
    std::optional<uint64_t> litter;  // From this offset on, it should be zeros and may not be.
  };

  os::Task<FileContent> read(uint64_t number);
  void apply(const Stored& record, uint64_t file);
  void clear_rows();
  void append(const Stored& record);
  void allocate(uint64_t number, uint64_t bytes);
  void start_next_file(uint64_t record_bytes);
  os::Task<> keep_flushing();
  os::Task<> flush();
  os::Task<> keep_tidy();
  os::Task<> tidy();
  os::Task<> scrub_next();
  os::Task<> empty_files_through(uint64_t last);
  bool is_wasteful() const;

  os::Host& host_;
  const os::Path folder_;
  Space& space_;
  Rows rows_;
  Stored state_;  // The head, promise and vote, with which each file starts.
  std::map<uint64_t, File> files_;
  uint64_t current_ = 0;  // The file that is being written. The next may be allocated already.
  uint64_t all_bytes_ = 0;
  uint64_t scrubbed_ = 0;  // These two are files' numbers as well.
  uint64_t damaged_ = 0;
  bool found_no_room_ = false;  // In the last tidying.
  uint64_t writes_ = 0;
  uint64_t synced_writes_ = 0;
  uint64_t awaited_writes_ = 0;
  std::optional<Error> failure_;  // Of the last flush.
  os::Time next_scrub_;
  os::Signal flush_wanted_;
  os::Signal flushed_;
  os::Signal grew_;
  os::Scope tasks_;
};

}  // namespace tickrec::ledger
