#pragma once

#include "base/prefix.hpp"
#include "cache/database.hpp"
#include "gateway/index/card.hpp"

namespace tickrec::gateway {

// The rows of marks: for each a body, a card and the ids of its holds. Cards that have been scanned
// stay in memory, packed, as far as there is room.
class MarkTable {
 public:
  // What is needed to change a mark's rows.
  struct Filing {
    int64_t row = 0;  // 0 if it has none.
    GroupId group = kNoGroup;
    uint64_t card_hash = 0;
    uint64_t keys_hash = 0;  // Of the date and session, which seldom change.
    std::vector<HoldId> holds;
  };
  // In a group, marks are in the order of their sessions.
  struct Place {
    Bytes session;
    int64_t row = 0;
  };
  // Which cards a scan must visit. It may visit others.
  struct Wanted {
    std::string_view text;  // In their words. It may be empty.
    bool with_details = false;
  };
  using Visit = std::function<void(const Card&)>;

  // All three must outlive it.
  MarkTable(cache::Database& database, Fleet& fleet, const Run& run, size_t card_bytes)
      : database_(database), fleet_(fleet), run_(run), most_bytes_(card_bytes) {}

  // Into an empty `mark`. False if it has no rows.
  bool read(const MarkId& id, Mark& mark, Filing& filing) const;
  void write(const Mark& mark, Filing& filing);
  void erase(const Filing& filing);
  std::optional<MarkId> mark_of(const HoldId& hold) const;
  // Call it when the database has been emptied.
  void clear();

  // Adds up to `limit` ids, and moves `after` past them.
  void list_group(GroupId group, Place& after, size_t limit, std::vector<MarkId>& ids) const;
  // These two give no words or details, and go on while `visit` returns true. The first is in order
  // of id, and the second by date and id, from just before `before` backwards.
  void walk(const Prefix<MarkId>& prefix, const std::function<bool(const Card&)>& visit) const;
  void walk_back(std::pair<int64_t, MarkId> before,
                 const std::function<bool(const Card&)>& visit) const;
  // The same from just after `after` onwards.
  void walk_on(std::pair<int64_t, MarkId> after,
               const std::function<bool(const Card&)>& visit) const;
  void scan(const Prefix<MarkId>& prefix, const Visit& visit) const;
  void scan(const Prefix<SessionId>& prefix, const Visit& visit) const;
  // Those that were heard of last come first.
  void scan(const Wanted& wanted, const Visit& visit) const;
  // Reads a few blocks that a scan would have to, if there is room. False once it has come round.
  bool read_ahead() const;

 private:
  // The cards of a range of rows.
  struct Block {
    struct Entry {
      int64_t made_unix_ms;
      MarkId id;
      uint16_t row;  // From the block's first.
      GroupId group;
      uint32_t words_end;
      uint32_t details_end;
    };
    std::vector<Entry> entries;
    std::string words;
    Bytes details;
    bool has_details = false;

    size_t bytes() const;
  };

  void write_holds(const Mark& mark, Filing& filing);
  size_t count_blocks() const;
  bool has_room_for_details() const;
  bool keep(size_t number, const Block& block) const;
  Block read_block(size_t number, bool with_details) const;
  static void scan(const Block& block, const Wanted& wanted, const Visit& visit);
  void forget_block_of(int64_t row) const;

  cache::Database& database_;
  Fleet& fleet_;
  const Run& run_;
  const size_t most_bytes_;
  mutable std::vector<std::unique_ptr<Block>> blocks_;
  mutable size_t block_bytes_ = 0;
  mutable size_t next_ahead_ = 0;
};

}  // namespace tickrec::gateway
