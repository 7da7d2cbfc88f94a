#pragma once

#include <deque>
#include <map>
#include <set>
#include <unordered_map>

#include "gateway/diverged_builds.hpp"
#include "gateway/index/index.hpp"
#include "os/network.hpp"

namespace tickrec::gateway {

// The workers that are up, and which of them verifies which mark. Every gateway gives a
// mark to the same worker, whose cache is then warm. A mark is dealt out once, and again only if
// workers come or go or its worker fails it, so an offer costs no more than the marks that it
// names.
class Workers {
 public:
  Workers(const os::Loop& clock, const Index& index)
      : clock_(clock), index_(index), last_heard_(clock.now()) {}

  protocol::Enlist::Reply enlist(const protocol::Enlist& request);
  // With the loads that they last gave.
  std::vector<protocol::WorkerLoad> list() const;
  // Names those that say they are in trouble.
  void warn(protocol::GetStatus::Reply& status) const;
  // The one that verifies this mark. Empty if none is up.
  os::Address verifier_of(BytesView mark) const;
  bool is_up(const os::Address& address) const;
  // For going round them all. Empty if there is none.
  os::Address next_after(const os::Address& address) const;
  // Whether one is up, or may only be restarting.
  bool any_expected() const;
  void review(const Mark& mark);
  DivergedBuilds& diverged_builds() { return diverged_builds_; }
  size_t diverged_marks() const { return diverged_builds_.mark_count(); }

 private:
  // Newest first.
  using Queue = std::set<std::pair<int64_t, MarkId>, std::greater<>>;

  struct Worker {
    uint64_t hash = 0;  // Of its address.
    protocol::WorkerLoad load;
    std::string trouble;
    os::Time heard;
    os::Duration slowed_by{};  // How much longer than kHeartbeat it was asked to wait.
    Queue unproved;            // Those that are its to prove, and are not on offer.
  };
  struct Unproved {
    int64_t made_unix_ms = 0;
    os::Time first_seen;
    bool is_recheck = false;  // It has a proof, which is void.
    Worker* owner = nullptr;  // Null while it is on offer, or no worker can take it.
    bool on_offer = false;
    os::Time offered;
    std::vector<uint64_t> tried;  // The hashes of those that were offered it, the latest last.
  };
  struct Build {
    os::Time seen;                     // When a room was last running it.
    os::Time next_offer = os::kNever;  // If it has not been sampled by then.
  };

  bool is_up(const Worker& worker) const;
  void deal_to(Worker& newcomer);
  void remove_silent_workers();
  void deal(const MarkId& id, Unproved& mark);
  void hand_to(Worker* worker, const MarkId& id, Unproved& mark);
  void take_back_offers();
  void take_back_dropped(const Worker& worker, const MarkId& id);
  void offer_marks(Worker& worker, unsigned wanted, protocol::Enlist::Reply& reply);
  void offer_samples(protocol::Enlist::Reply& reply);

  const os::Loop& clock_;
  const Index& index_;
  os::Time last_heard_;  // From any. Until one has enlisted, when the gateway started.
  os::Time last_person_ = os::Time::min();  // When one last had a job that someone waited for.
  std::map<os::Address, Worker> workers_;
  std::unordered_map<MarkId, Unproved> unproved_;
  std::deque<std::pair<os::Time, MarkId>> offers_;  // With the time at which each runs out.
  std::map<Bytes, Build> sampled_builds_;           // Or on offer.
  DivergedBuilds diverged_builds_;
  os::Time next_sampling_;
  os::Time next_roll_call_;
};

}  // namespace tickrec::gateway
