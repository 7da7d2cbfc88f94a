#pragma once

#include <optional>

#include "gateway/index/ledger_feed.hpp"
#include "protocol/access.hpp"

namespace tickrec::gateway {

// Who has asked for a change, and when this gateway got the request.
struct Receipt {
  protocol::Caller caller;
  os::Time arrived;
  os::Time taken_up;
  uint64_t most_time_ms;  // The ledger's time at the arrival, counted on from before it.
};

// Works out the version that a request has seen (rule 27). One that names none has seen all that
// was acknowledged before its receipt, and must undo nothing that came while it was held up.
class SeenVersion {
 public:
  // The feed should just have been confirmed. `first_later` is known to be from after the receipt.
  SeenVersion(const os::Loop& clock, const LedgerFeed& feed, const Receipt& receipt,
              std::optional<uint64_t> named, uint64_t first_later);

  // A change that the request would replace, with its ledger time.
  void consider(uint64_t version, uint64_t time_ms);
  uint64_t version() const { return version_; }
  uint64_t received_by_ms() const { return received_by_ms_; }
  // Whether no change that was considered may be from before the receipt, and yet count as unseen.
  bool is_exact() const { return newest_in_doubt_ <= version_; }
  // The entry from whose clock received_by_ms() was counted back. Absent if that is too early, as
  // it is if the ledger's time stood still, or if news of it came late.
  std::optional<uint64_t> timed_at() const { return timed_at_; }

 private:
  uint64_t version_;
  uint64_t first_later_;
  uint64_t newest_in_doubt_ = 0;
  uint64_t received_by_ms_ = 0;  // In ledger time.
  std::optional<uint64_t> timed_at_;
};

template <typename Request>
std::optional<uint64_t> version_in(const Request& request) {
  return request.has_version() ? std::optional(request.version()) : std::nullopt;
}

// Puts changes to the ledger.
class Proposer {
 public:
  Proposer(os::Host& host, const Index& index, LedgerFeed& feed)
      : host_(host), index_(index), feed_(feed) {}

  Receipt receive(const protocol::Caller& caller) const;
  // Gives a change its maker and its request id. The id covers all that the change has so far, so
  // add first a version that the caller named, and afterwards whatever two gateways may judge
  // differently.
  void sign(ledger::Change& change, const protocol::Caller& caller, uint64_t nonce) const;
  // Confirms the feed, so that no change is begun without a quorum. Throws kUnavailable.
  os::Task<> prepare();
  // The same, and the ledger must have all that was stored before it.
  os::Task<> prepare_for_marks();
  // Returns once the index shows the change, if that is soon. A refusal is thrown, with its cause.
  // After kUnavailable the change may still take effect. `given_up` is as in ledger::Client.
  os::Task<ledger::Answer> propose(ledger::Change change, std::vector<Bytes> given_up = {});

  SeenVersion seen_by(const Receipt& receipt, std::optional<uint64_t> named) const {
    return {host_.loop, feed_, receipt, named, proposed_.least_after(receipt.arrived)};
  }
  LedgerFeed& feed() const { return feed_; }

 private:
  os::Host& host_;
  const Index& index_;
  LedgerFeed& feed_;
  RecentVersions proposed_;  // People's changes, by when they were sent from here.
};

}  // namespace tickrec::gateway
