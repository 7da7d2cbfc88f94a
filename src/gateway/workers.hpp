#pragma once

#include <map>
#include <set>
#include <unordered_set>

#include "gateway/index.hpp"
#include "os/network.hpp"

namespace tickrec::gateway {

// The workers that are up, and which of them proves and shows which mark. Every gateway gives a
// mark to the same worker, whose cache is then warm.
class Workers {
 public:
  Workers(const os::Loop& clock, const Index& index) : clock_(clock), index_(index) {}

  protocol::Enlist::Reply enlist(const protocol::Enlist& request);
  protocol::ListWorkers::Reply list() const;
  // Best first. `key` is the id of a mark.
  std::vector<os::Address> ranked_for(BytesView key) const;
  void review(const Mark& mark);

 private:
  struct Worker {
    unsigned slots = 0;
    os::Time heard;
  };

  bool is_up(const Worker& worker) const;
  void offer_marks(const protocol::Enlist& request, protocol::Enlist::Reply& reply);
  void offer_samples(protocol::Enlist::Reply& reply);

  const os::Loop& clock_;
  const Index& index_;
  std::map<os::Address, Worker> workers_;
  // Newest first, each with the time before which it is not offered again.
  std::map<std::pair<int64_t, MarkId>, os::Time, std::greater<>> unproved_;
  std::unordered_set<MarkId> unproved_ids_;  // The same, much faster to look in.
  std::set<Bytes> sampled_builds_;
  os::Time next_sampling_;
};

}  // namespace tickrec::gateway
