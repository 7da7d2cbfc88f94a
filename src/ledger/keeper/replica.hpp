#pragma once

#include <deque>

#include "ledger/client.hpp"
#include "ledger/keeper/storage.hpp"
#include "ledger/options.hpp"

namespace tickrec::ledger {

// Gives an entry its hash, once all else is filled in.
void seal(Entry& entry);

// A recorder's copy of the chosen entries: it takes them, fetches those that it missed, and serves
// them. Within a lineage its head never goes back, even when its rows are dropped, so it can never
// vote twice on one entry.
class Replica {
 public:
  // All of these must outlive it.
  Replica(os::Host& host, const Options& options, Storage& storage, Client& client);

  const Head& head() const { return storage_.head(); }
  uint64_t entry() const { return head().clock().entry(); }
  const Rows& rows() const { return storage_.rows(); }
  // It is whole, and of the newest lineage that this recorder has heard of.
  bool is_usable() const { return storage_.is_whole() && !is_superseded(); }
  bool is_superseded() const;
  // The head's clocks, moved on by the time for which it has been known here (rule 29).
  protocol::LedgerClock clock() const;
  // The keepers before the head's have held no round since, and so their leases count from then.
  os::Time seats_known_since() const { return seats_known_since_; }

  // `chosen` must follow the head. `made` is no earlier than the reading of its clock.
  void append(const Entry& chosen, os::Time made);
  // Appends the entry that it has voted for, if that is `chosen`.
  void hear_of(const Head& chosen);
  // Makes `first` the head of a new lineage, with the rows that are here.
  os::Task<> start_lineage(Head first);
  void drop_rows();

  // Fetches from `source` until it has all that is there, unless it is fetching already.
  void catch_up(const os::Address& source);
  bool is_catching_up() const { return is_catching_up_; }
  // Notified when the head moves, and when a catch-up ends.
  os::Signal& changed() { return changed_; }

  os::Task<Pull::Reply> answer(Pull request);
  protocol::ReadLedger::Reply read(const protocol::ReadLedger& request) const;

  std::function<void(const Entry&)> on_entry;
  // Called before the rows are dropped, or change other than by an entry.
  std::function<void()> on_break;

 private:
  void start_over(const Stored& record);
  os::Task<> run_catch_up(os::Address source);
  os::Task<> pull_from(os::Address source);
  void take(Pull::Reply reply);
  bool can_continue(const Pull& request) const;
  void add_page(const Pull& request, Pull::Reply& reply) const;

  os::Host& host_;
  const Options& options_;
  Storage& storage_;
  Client& client_;
  os::Time head_made_;
  os::Time seats_known_since_ = head_made_;
  std::deque<Entry> recent_;  // The last is the head's.
  uint64_t recent_bytes_ = 0;
  std::optional<Bytes> next_key_;  // Of a snapshot that is under way.
  bool is_catching_up_ = false;
  os::Signal changed_;
  os::Scope tasks_;
};

}  // namespace tickrec::ledger
