#pragma once

#include <functional>
#include <map>
#include <set>

#include "protocol/known_gateways.hpp"
#include "recorder/reports/reporter.hpp"

namespace tickrec::recorder {

// One Reporter for each gateway.
class Reporters : Reporter::Owner {
 public:
  using Blank = std::function<protocol::Inventory(const os::Address& gateway)>;
  using OnReply =
      std::function<void(const os::Address& gateway, const protocol::Inventory::Reply&)>;

  Reporters(os::Host& host, Store& store, Blank blank, OnReply on_reply);

  // Call it once. These gateways name the others, which are added too, until they are gone.
  void start(Delegates& delegates, const os::Address& self,
             const std::vector<os::Address>& gateways);
  void note_news(bool pressing);
  // Someone waits for the next reports.
  void hurry();
  void report_directly(const protocol::ReportDirectly& request);
  const std::vector<os::Address>& gateways() const { return gateways_; }
  // Every gateway has been tried, and the last inventory to each got no reply.
  bool all_failing() const { return !failing_.empty() && failing_.size() == gateways_.size(); }

 private:
  void add(const os::Address& gateway);
  void report_to(const os::Address& gateway);
  void forget(const os::Address& gateway);
  void lose_lead(const os::Address& gateway);
  protocol::Inventory blank_inventory(const os::Address& gateway) override {
    return blank_(gateway);
  }
  bool heard(const os::Address& gateway, const protocol::Inventory::Reply& reply) override;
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
  std::set<os::Address> failing_;  // Or set aside.
  std::optional<Courier> courier_;
  std::map<os::Address, Reporter> reporters_;
};

}  // namespace tickrec::recorder
