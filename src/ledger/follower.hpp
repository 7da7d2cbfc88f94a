#pragma once

#include <optional>

#include "ledger/client.hpp"
#include "os/scope.hpp"

namespace tickrec::ledger {

// Tells its owner of all rows with some prefixes, and then of each change to them, in the ledger's
// order. It keeps no copy. It needs any one keeper, and no quorum.
class Follower {
 public:
  // None of these may throw. All rows of one entry come in one turn of the loop.
  struct Owner {
    std::function<void(BytesView key, std::optional<BytesView> value)> on_row;
    // A snapshot begins: only the rows that come from now on exist.
    std::function<void()> on_restart;
    std::function<void()> on_loaded;  // It has ended, or on_resumed has been called.
    // A keeper goes on from where resume() said.
    std::function<void()> on_resumed = [] {};
  };

  // `client` must outlive it. No prefixes means all rows.
  Follower(os::Host& host, Client& client, std::vector<Bytes> prefixes, Owner owner);

  // The owner has every row as of that entry, from an earlier process. Call it before any wait. It
  // counts as loaded only once a keeper agrees.
  void resume(const Lineage& lineage, uint64_t entry, Bytes hash);
  // The owner needs a snapshot.
  void start_over();

  // The owner has every row as of entry().
  bool is_loaded() const {
    return position_.has_lineage() && !position_.has_next_key() && !is_resuming_;
  }
  uint64_t entry() const { return is_resuming_ ? 0 : position_.entry(); }
  const Bytes& hash() const { return position_.hash(); }
  // Of the rows that it is giving. Absent if they are a fenced recorder's.
  Lineage lineage() const { return has_fenced_source_ ? Lineage() : position_.lineage(); }
  // The ledger's clocks as they were last heard, about a second ago. 0 until then.
  uint64_t time_ms() const { return clock_.time_ms(); }
  int64_t unix_ms() const { return clock_.unix_ms(); }
  // The entry from which they had been counted on.
  uint64_t timed_at() const { return clock_.entry(); }
  // The owner has every change that was acknowledged before this. It is renewed every second.
  os::Time confirmed_at() const { return confirmed_at_; }
  // What the ledger's time is at `moment`, unless it has stood still since confirmed_at().
  // UINT64_MAX until it has been confirmed.
  uint64_t most_time_ms_at(os::Time moment) const;

  // Returns once confirmed_at() is no earlier than the call. Calls share their questions to the
  // leader. Throws kUnavailable, with the reason.
  os::Task<> confirm(os::Duration timeout = Client::kTimeout);
  // Returns once it is loaded, and has this entry of the client's lineage. Throws kUnavailable.
  os::Task<> reach(uint64_t entry, os::Duration timeout = Client::kTimeout);

 private:
  os::Task<> keep_pulling();
  void forget_position();
  void take(const Pull::Reply& reply);
  bool has(uint64_t entry) const;
  os::Task<> keep_confirming();
  os::Task<> ask_leader();

  os::Host& host_;
  Client& client_;
  Owner owner_;
  Pull position_;
  bool is_resuming_ = false;
  os::Time first_refusal_ = os::kNever;  // While it is resuming.
  protocol::LedgerClock clock_;
  os::Time confirmed_at_ = os::Time::min();
  uint64_t confirmed_time_ms_ = 0;
  uint64_t questions_ = 0;  // That have been put to the leader.
  uint64_t answered_ = 0;   // The last of them that was confirmed.
  uint64_t awaited_ = 0;    // The last that anyone has waited for.
  std::string why_unconfirmed_;
  os::Address source_;
  bool has_fenced_source_ = false;
  os::Signal wanted_;
  os::Signal advanced_;
  os::Scope pulling_;
  os::Scope tasks_;
};

}  // namespace tickrec::ledger
