#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "format/records.hpp"
#include "os/disk.hpp"
#include "recorder/disk/entry.hpp"

// Files of tombstones in order of mark: see docs/formats/data-folder.md. All of this blocks, and is
// meant for offloaded work.
namespace tickrec::recorder {

constexpr uint32_t kTombstonePageBytes = 4096;

// A tombstone as a page has it, which is quicker to sort and copy than a message.
struct TombstoneRow {
  MarkId mark;
  Bytes hold;
  Bytes rest;  // A Tombstone with its other fields.

  static TombstoneRow of(format::Tombstone tombstone);
  format::Tombstone tombstone() const;
  auto key() const { return std::tie(mark, hold); }
};

// A whole file, which never changes.
struct TombstoneFile {
  SegmentId id;
  std::shared_ptr<os::File> file;
  uint32_t pages = 0;

  uint64_t bytes() const { return uint64_t{pages} * kTombstonePageBytes; }
  // The page's rows, still encoded. Nothing if it is damaged.
  std::optional<Bytes> read(uint32_t page) const;
};

// Reads one file, and skips its damaged pages.
class TombstoneCursor {
 public:
  explicit TombstoneCursor(TombstoneFile file) : file_(std::move(file)) {}

  // To the first row of `mark` or after it. Call it first, and never go back.
  void seek(const MarkId& mark);
  void advance();
  // Null at the end.
  const TombstoneRow* row() const { return row_ ? &*row_ : nullptr; }
  // It has passed a damaged page, so rows may be missing.
  bool skipped() const { return skipped_; }

 private:
  bool load(uint32_t page);
  void find_page(const MarkId& mark);
  void advance_to(const MarkId& mark);

  TombstoneFile file_;
  Bytes rows_;  // Of the page before `next_page_`.
  size_t read_bytes_ = 0;
  MarkId last_in_page_;
  uint32_t next_page_ = 0;
  std::optional<TombstoneRow> row_;
  bool skipped_ = false;
};

// Reads some files and some rows from memory as one, and gives each tombstone once.
class TombstoneMerger {
 public:
  // `rows` are in order, and none is before `first`.
  TombstoneMerger(const std::vector<TombstoneFile>& files, std::vector<TombstoneRow> rows,
                  const MarkId& first);

  std::optional<TombstoneRow> next();
  bool skipped() const;

 private:
  std::vector<TombstoneCursor> cursors_;
  std::vector<TombstoneRow> rows_;
  size_t next_row_ = 0;
};

// Makes a new file's bytes, a few pages at a time.
class TombstonePacker {
 public:
  TombstonePacker(SegmentId id, TombstoneMerger rows) : id_(id), rows_(std::move(rows)) {}

  // Empty at the end.
  Bytes next_pages(uint64_t most_bytes);
  bool skipped() const { return rows_.skipped(); }

 private:
  SegmentId id_;
  TombstoneMerger rows_;
  std::optional<TombstoneRow> waiting_;  // It did not fit the page before.
  uint32_t offset_ = 0;
};

}  // namespace tickrec::recorder
