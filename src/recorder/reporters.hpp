#pragma once

#include <functional>
#include <map>
#include <set>

#include "protocol/known_gateways.hpp"
#include "recorder/reporter.hpp"

namespace tickrec::recorder {

// One Reporter for each gateway, and what their replies add up to.
class Reporters : Reporter::Owner {
 public:
  using Blank = std::function<protocol::Inventory()>;
  using OnReply = std::function<void(const protocol::Inventory::Reply&)>;

  Reporters(os::Host& host, Store& store, Blank blank, OnReply on_reply);

  // The gateway names the others, and they are added too, until they are gone.
  void add(const os::Address& gateway);
  const std::vector<os::Address>& gateways() const { return gateways_; }
  // For each of these addresses that answers, a name that all of that gateway's addresses share.
  std::vector<std::string> heard_at(const std::vector<os::Address>& gateways) const;

  // A gateway has the full listing, and has sent the releases that were missed (rule 15).
  bool caught_up() const { return caught_up_; }
  // When it was last told that it had missed no tombstone at all.
  os::Time in_touch_at() const { return in_touch_at_; }
  // When a gateway last said that none of its marks may have been released unheard.
  os::Time vouched_at() const { return vouched_at_; }
  // The next word of that kind is overdue.
  bool unattended() const { return host_.loop.now() >= vouched_until_; }
  // As in Inventory.
  bool has_met_all() const { return has_met_all_; }
  // By the word of a gateway that is too old to send the fact of it.
  bool draining() const { return !draining_.empty(); }
  // Every gateway has been tried, and the last inventory to each got no reply.
  bool all_failing() const { return !failing_.empty() && failing_.size() == gateways_.size(); }

 private:
  void start(const os::Address& gateway);
  void report_to(const os::Address& gateway);
  void forget(const os::Address& gateway);
  void lose_lead(const os::Address& gateway);
  protocol::Inventory blank_inventory() override { return blank_(); }
  bool heard(const os::Address& gateway, const protocol::Inventory::Reply& reply,
             bool whole) override;
  void not_heard(const os::Address& gateway) override;

  os::Host& host_;
  Store& store_;
  Blank blank_;
  OnReply on_reply_;
  protocol::KnownGateways known_;
  std::vector<os::Address> gateways_;
  std::map<os::Address, std::string> leads_to_;  // The gateway that last answered at each.
  // Second addresses of a gateway, each with the one at which it is reported to.
  std::map<os::Address, os::Address> set_aside_;
  std::set<os::Address> draining_;  // The gateways that say so.
  std::set<os::Address> failing_;   // Or set aside.
  bool caught_up_;
  bool has_met_all_ = false;
  os::Time in_touch_at_ = os::Time::min();
  os::Time vouched_at_ = os::Time::min();
  os::Time vouched_until_ = os::Time::min();
  std::map<os::Address, Reporter> reporters_;
};

}  // namespace tickrec::recorder
