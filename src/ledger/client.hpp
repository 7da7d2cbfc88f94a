#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "ledger/agreement.pb.h"
#include "os/host.hpp"
#include "os/signal.hpp"
#include "protocol/retry.hpp"

namespace tickrec::ledger {

// Finds the ledger's keepers through any recorders, and asks their leader. One is enough for a
// process. It must outlive its tasks.
class Client {
 public:
  // Some recorders, of which a few are drawn when the keepers are unknown or silent.
  using Seeds = std::function<std::vector<os::Address>()>;
  // Longer than it takes to replace a leader.
  static constexpr os::Duration kTimeout = std::chrono::seconds(4);

  Client(os::Host& host, Seeds seeds) : host_(host), seeds_(std::move(seeds)), moved_(host.loop) {}

  struct Changed {
    Bytes answer;    // The judge's.
    uint64_t entry;  // The table has the change's effects from this entry on.
  };
  // Has a change judged. It may be sent several times. Throws kUnavailable, naming the silent
  // keepers, if no quorum has answered in time: the change may still take effect.
  // `given_up` is as in Submit, and is for an operator's drain of a silent recorder.
  os::Task<Changed> change(Bytes change, os::Duration timeout = kTimeout,
                           std::vector<Bytes> given_up = {});
  // Throws as change(). If stale rows will do, it gives them as soon as no leader is to be found,
  // without waiting for an election.
  os::Task<protocol::ReadLedger::Reply> read(protocol::ReadLedger request,
                                             os::Duration timeout = kTimeout,
                                             std::optional<protocol::Hedging> how = {});

  // Rule 39. With kNever, a second keeper is asked only once it may know of a new leader.
  protocol::Hedging hedging = protocol::Hedging::kIfSlow;
  // Asked before it forgets a ledger whose seats have all been emptied, for one of lower rank.
  std::function<bool()> may_forget = [] { return true; };
  // Asked before it goes over to another ledger, of higher rank.
  std::function<bool(const Keepers&)> may_adopt = [](const Keepers&) { return true; };

  // Those are of another ledger, which it will not go over to. Their answers count for nothing.
  bool disputes(const Keepers& others) const;

  // The newest that it has heard of, at their latest addresses. No seats, if it has heard of no
  // ledger.
  const Keepers& keepers() const { return keepers_; }
  // The last that was named. May be empty.
  const os::Address& leader() const { return leader_; }
  // The leader, or a keeper through which it is reached.
  const os::Address& nearest_to_leader() const { return relay_.empty() ? leader_ : relay_; }
  // Where the keeper of a seat was last known to be.
  os::Address address_of(const protocol::RecorderInfo& seat) const;
  // The address of each keeper in turn. Empty if none is known.
  os::Address any_keeper(uint64_t turn) const;
  // A fenced recorder that has a whole copy, if one has been met.
  const os::Address& fenced_copy() const { return fenced_copy_; }
  // Notified when the keepers or their addresses change.
  os::Signal& moved() { return moved_; }

  void learn(const Whereabouts& known);
  void learn(const Keepers& keepers);
  // Of a recorder that is not fenced.
  void learn(const protocol::RecorderInfo& recorder);
  // Asks a few seeds where the ledger is, and tells a rival that it is disputed. It does not throw.
  os::Task<> search();
  // The same for these recorders. They are told what it knows if it hears a leader, or has long
  // heard only a rival, or `always`.
  os::Task<> compare_with(std::vector<os::Address> recorders, bool always = false);

 private:
  os::Task<Submit::Reply> submit(Submit request, os::Duration timeout, protocol::Hedging how);
  // A rival has been heard of for so long that it should be told of this ledger.
  bool has_lasting_rival() const;
  void note_emptied_seat(const Whereabouts& known);
  os::Address next_to_ask(const std::set<os::Address>& asking, uint64_t& turn) const;

  os::Host& host_;
  Seeds seeds_;
  Keepers keepers_;
  std::set<int> emptied_seats_;
  Keepers rival_;  // A disputed ledger, if one has been heard of since the last search.
  os::Time rival_heard_ = os::kNever;  // When one was first heard of.
  os::Address leader_;
  os::Address relay_;
  os::Address fenced_copy_;
  std::map<Bytes, protocol::RecorderInfo> moved_keepers_;  // Until the ledger itself says so.
  os::Time next_search_ = os::Time::min();
  os::Signal moved_;
};

}  // namespace tickrec::ledger
