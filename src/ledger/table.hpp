#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.hpp"

namespace tickrec::ledger {

// The ledger's rows as of one entry, in memory.
class Rows {
 public:
  struct Cell {
    Bytes value;
    uint64_t file = 0;  // The number of the file that has it: see Storage.
  };
  using Cells = std::map<Bytes, Cell, std::less<>>;

  // No value erases the row.
  void write(BytesView key, std::optional<BytesView> value, uint64_t file = 0);

  const Cells& cells() const { return cells_; }
  // Of all keys and values.
  uint64_t bytes() const { return bytes_; }
  // Of the rows' hashes. Every entry names it, so a copy that lacks a row is never taken for whole.
  uint64_t sum() const { return sum_; }

 private:
  Cells cells_;
  uint64_t bytes_ = 0;
  uint64_t sum_ = 0;
};

// The rows as an entry that is being made will leave them. It changes nothing in `base`, which must
// outlive it and stay as it is.
class Table {
 public:
  using Writes = std::map<Bytes, std::optional<Bytes>, std::less<>>;

  explicit Table(const Rows& base) : base_(base), sum_(base.sum()) {}

  std::optional<Bytes> get(BytesView key) const;
  // Up to `limit` keys with their values, in order, from `first` to just before `end`.
  std::vector<std::pair<Bytes, Bytes>> scan(BytesView first, BytesView end, size_t limit) const;
  void put(BytesView key, Bytes value) { write(key, std::move(value)); }
  void erase(BytesView key) { write(key, std::nullopt); }

  const Writes& writes() const { return writes_; }
  uint64_t written_bytes() const { return written_bytes_; }
  uint64_t sum() const { return sum_; }

 private:
  void write(BytesView key, std::optional<Bytes> value);

  const Rows& base_;
  Writes writes_;
  uint64_t written_bytes_ = 0;
  uint64_t sum_;
};

// The place in the ledger at which a change is judged.
struct Context {
  uint64_t entry = 0;
  uint64_t time_ms = 0;  // Between two entries, it never grows by more than the time that passed.
  int64_t unix_ms = 0;   // By most of the keepers' calendars.
  unsigned copies = 3;
  uint64_t bin_time_ms = 0;    // How long a released mark is kept.
  std::string proposer_token;  // The id of the token of the server that sent it. Empty in a tick.
  // The ledger was rebuilt after this entry, so a row of that version or less may have had later
  // changes that are lost. 0 if it never was.
  uint64_t rebuilt_after = 0;
  // Ledger time has run on one steady clock since this entry. Before it, it may have stood still.
  uint64_t steady_since = 0;
  uint64_t room_bytes = UINT64_MAX;  // The least that any keeper has for the table.
  bool is_full = false;              // The table has outgrown some keeper's room for it.
  bool is_overfull = false;          // It has outgrown twice that.
  bool is_on_reserve = false;        // Full disks have only the room that was kept for releases.
  uint64_t origin = 0;               // These two are as in Keepers.
  bool is_in_use = false;
  uint64_t ends_kept = UINT64_MAX;  // As in Options.
};

}  // namespace tickrec::ledger
