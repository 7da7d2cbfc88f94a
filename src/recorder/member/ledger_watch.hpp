#pragma once

#include <set>

#include "ledger/client.hpp"
#include "recorder/member/standing.hpp"
#include "recorder/member/watch_route.hpp"

namespace tickrec::recorder {

// Hears from one keeper of the ledger's rows that concern this recorder, and bins, restores and
// purges its marks by them. It needs no quorum and no gateway.
//
// Rule 38: it vouches for a mark only by a word that this watch has had since it told the keeper of
// the mark, and only under the lease of the last reply.
class LedgerWatch {
 public:
  struct Owner {
    // Of a revocation, the quotas, or the recorder's own member row.
    std::function<void(const protocol::LedgerRow&, uint64_t entry)> on_cluster_row;
    // From a keeper that hears its leader.
    std::function<void(const protocol::LedgerClock&)> on_clock;
    // It calls no keeper before this time. Asked again whenever the keepers change.
    std::function<os::Time()> turn;
    // Before a call to the keepers that the whole fleet may want to make.
    std::function<os::Duration()> pause;
    std::function<size_t()> fleet_size;
  };

  // All of these must outlive it.
  LedgerWatch(os::Host& host, Store& store, const protocol::RecorderInfo& self,
              const Standing& standing, ledger::Client& client, WatchRoute& route, Owner owner);
  ~LedgerWatch() { store_.changes.on_mark_changed = nullptr; }

  // It has acted on all up to this entry. 0 until it has first heard a keeper.
  uint64_t entry() const { return entry_; }
  // Returns once it has done so up to `entry`, for all the marks that it has now. Throws
  // kUnavailable.
  os::Task<> catch_up(uint64_t entry, os::Time deadline);
  // For a ledger that has gone back to an earlier entry.
  void start_over();
  std::optional<protocol::Vouch> vouch_for(const MarkId& mark) const;
  // The same, once the keeper has answered for a new mark, if that is soon.
  os::Task<std::optional<protocol::Vouch>> await_vouch(MarkId mark);

 private:
  os::Time time_with_sleep() const;
  bool has_lease() const { return time_with_sleep() < leased_until_; }
  void note_change(const MarkId& mark);
  void stop_waiting_for_news();
  os::Duration gap_between_changes() const;
  os::Task<> run();
  void take_lease(const ledger::Watch::Reply& reply, os::Time sent);
  os::Task<> seek_keeper_with_leader();
  void turn_to(const os::Address& keeper);  // If it is one.
  os::Address keeper_after(size_t passed_over) const;
  void start_anew(const os::Address& keeper);
  ledger::Watch next_request();
  os::Task<> take(const ledger::Watch::Reply& reply);

  os::Host& host_;
  Store& store_;
  const protocol::RecorderInfo& self_;
  const Standing& standing_;
  ledger::Client& client_;
  WatchRoute& route_;
  Owner owner_;

  os::Address keeper_;  // Empty if there is no watch.
  size_t keepers_passed_over_ = 0;
  os::Time next_seeking_;  // Of another keeper, unless this one hears a leader by then.
  ledger::Lineage lineage_;
  ledger::Watch watch_;
  std::set<MarkId> changed_;  // These two are marks that have come or gone.
  std::set<MarkId> being_sent_;
  uint64_t newest_told_ = 0;  // No keeper that is behind this is listened to.
  uint64_t entry_ = 0;

  std::map<MarkId, Bytes> vouches_;          // Serialised.
  os::Time leased_until_ = os::Time::min();  // By time_with_sleep().
  int64_t leased_until_unix_ms_ = 0;
  os::Time next_hurry_ = os::Time::min();  // No changes are sent before, unless someone waits.
  os::Timer hurry_timer_;
  uint64_t seats_since_ = 0;

  uint64_t calls_ = 0;
  uint64_t last_whole_call_ = 0;
  std::multiset<uint64_t> awaited_entries_;
  bool is_waiting_for_news_ = false;
  os::Signal advanced_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
