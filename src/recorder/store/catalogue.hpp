#pragma once

#include <map>
#include <memory>
#include <set>

#include "os/signal.hpp"
#include "recorder/store/row.hpp"
#include "recorder/store/teams.hpp"

namespace tickrec::recorder {

// Rule 50: the row of each session that has a table. A session is wholly in memory, or else its row
// `is_out` and counts in its place. Either way, the segments and pools that a row names stay.
class Catalogue {
 public:
  using Rows = std::map<SessionId, std::unique_ptr<Row>>;

  Catalogue(os::Loop& loop, Volume& volume, ObjectTable& objects, const Teams& teams, Pools& pools)
      : volume_(volume), objects_(objects), teams_(teams), pools_(pools), fell_due_(loop) {}

  // A row claims before it is written, and until a later one is synced. claim() is false if
  // something that it names is missing.
  bool claim(const Row& row);
  bool claim(const Row::Entry& entry);
  void unclaim(const Row& row);
  // It must have claimed. These two give the row that was there, which must have been in.
  std::unique_ptr<Row> put(std::unique_ptr<Row> row);
  std::unique_ptr<Row> take(const SessionId& session);
  // For a restart, which is about to put rows with this many.
  void expect_holds(size_t count) { by_hold_.reserve(count); }
  void set_out(Row& row, bool is_out);
  void set_team(Row& row, TeamNumber team) const;
  // Charges a team that has just become known for its paged sessions.
  void assign_to(TeamNumber team);
  // For a hold that is paged out, and that a tombstone covers.
  void end(const HoldId& id);

  const Rows& rows() const { return rows_; }
  Row* row_of(const SessionId& session) const;
  // These give only rows that are out.
  const Row* find(const SessionId& session) const;
  const Row* find(const MarkId& mark) const;
  const Row* find(const HoldId& hold) const;
  const std::map<MarkId, Row*>& by_mark() const { return by_mark_; }
  size_t hold_count() const { return by_hold_.size(); }
  size_t out_count() const { return rows_.size() - in_.size(); }
  const std::set<SessionId>& in() const { return in_; }
  // The first few in that order, of those that are out.
  std::vector<const Row*> first_in(Order order, size_t count) const;
  std::optional<int64_t> first_key(Order order) const;
  // Whether a segment ends before what the row claims of it.
  bool is_cut_short(const Row& row) const;
  static bool claims(const Row& row, SegmentId segment);

  // Of the rows that are out.
  uint64_t share_bytes() const { return share_bytes_; }
  uint64_t bin_bytes() const { return bin_bytes_; }
  uint64_t history_bytes() const { return history_bytes_; }
  uint64_t start_bytes() const { return start_bytes_; }

  // No row has a higher one.
  uint64_t generation() const { return generation_; }
  uint64_t next_generation() { return ++generation_; }
  void note_generation(uint64_t found) { generation_ = std::max(generation_, found); }

  // Its row, if it has one, is behind, and should soon be written again.
  void note_due(const SessionId& session);
  std::set<SessionId>& due() { return due_; }
  const std::set<SessionId>& due() const { return due_; }
  std::vector<SessionId> due_and_out(size_t most) const;
  os::Signal& fell_due() { return fell_due_; }

 private:
  // Every row that is out, and has a key up to `bound`. It is filled again when it runs low, so
  // that no order costs memory for each row.
  struct Front {
    std::set<std::pair<int64_t, SessionId>> rows;
    int64_t bound = INT64_MIN;

    void add(int64_t key, const SessionId& session);
  };

  bool count_claims(const Row& row, int sign);
  bool count_claim(const Row::Entry& entry, int sign);
  void count_bytes(const Row& row, int sign);

  Volume& volume_;
  ObjectTable& objects_;
  const Teams& teams_;
  Pools& pools_;
  Rows rows_;
  std::set<SessionId> in_;
  std::map<MarkId, Row*> by_mark_;
  boost::unordered_flat_map<HoldId, Row*, std::hash<HoldId>> by_hold_;
  mutable std::array<Front, kOrders> fronts_;
  uint64_t share_bytes_ = 0;
  uint64_t bin_bytes_ = 0;
  uint64_t history_bytes_ = 0;
  uint64_t start_bytes_ = 0;
  uint64_t generation_ = 0;
  std::set<SessionId> due_;
  os::Signal fell_due_;
};

}  // namespace tickrec::recorder
