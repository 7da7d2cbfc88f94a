#include "recorder/reports/reporters.hpp"

#include <algorithm>

#include "base/log.hpp"

namespace tickrec::recorder {
namespace {

// An older gateway is known only by the name that it gives itself.
std::string identity_of(const os::Address& called, const protocol::Inventory::Reply& reply) {
  if (reply.gateway_boot() != 0) return std::to_string(reply.gateway_boot());
  return reply.gateways().empty() ? called : reply.gateways(0);
}

}  // namespace

Reporters::Reporters(os::Host& host, Store& store, Blank blank, OnReply on_reply)
    : host_(host), store_(store), blank_(std::move(blank)), on_reply_(std::move(on_reply)) {}

void Reporters::start(Delegates& delegates, const os::Address& self,
                      const std::vector<os::Address>& gateways) {
  courier_.emplace(host_, delegates, self);
  for (const os::Address& gateway : gateways) {
    if (known_.configure(gateway)) add(gateway);
  }
}

void Reporters::note_news(bool pressing) {
  for (auto& [gateway, reporter] : reporters_) reporter.note_news(pressing);
}

void Reporters::hurry() {
  store_.changes.hurry();
  if (courier_) courier_->hurry();
}

// A gateway that has yet to answer is not known by its boot, and may be any that is failing.
void Reporters::report_directly(const protocol::ReportDirectly& request) {
  if (!courier_) return;
  for (const os::Address& gateway : request.addresses()) {
    if (known_.introduce(gateway, host_.loop.now())) add(gateway);
  }
  for (auto& [gateway, reporter] : reporters_) {
    const auto lead = leads_to_.find(gateway);
    if (lead != leads_to_.end() && lead->second != std::to_string(request.gateway_boot())) continue;
    courier_->go_directly(gateway);
    reporter.report_now();
  }
}

void Reporters::add(const os::Address& gateway) {
  gateways_.push_back(gateway);
  report_to(gateway);
}

void Reporters::report_to(const os::Address& gateway) {
  reporters_.try_emplace(gateway, host_, store_, *courier_, static_cast<Reporter::Owner&>(*this),
                         gateway);
}

void Reporters::forget(const os::Address& gateway) {
  reporters_.erase(gateway);
  courier_->forget(gateway);
  failing_.erase(gateway);
  std::erase(gateways_, gateway);
  set_aside_.erase(gateway);
  lose_lead(gateway);
  log::info("gateway forgotten", "gateway", gateway);
}

bool Reporters::heard(const os::Address& gateway, const protocol::Inventory::Reply& reply) {
  failing_.erase(gateway);
  // One gateway may have two addresses, and two reporters would undo each other's listings.
  const std::string identity = identity_of(gateway, reply);
  if (leads_to_[gateway] != identity) lose_lead(gateway);
  for (const auto& [other, its_identity] : leads_to_) {
    if (other == gateway || its_identity != identity) continue;
    set_aside_[gateway] = other;
    failing_.insert(gateway);
    return false;
  }
  leads_to_[gateway] = identity;
  store_.neighbours.offer(reply.neighbours());
  on_reply_(gateway, reply);
  const auto change = known_.hear(gateway, reply.gateways(), host_.loop.now());
  for (const os::Address& other : change.gone) forget(other);
  for (const os::Address& other : change.added) {
    // Its own name for itself is probably a second address, and to try it would cost a listing.
    if (other == reply.gateways(0)) {
      gateways_.push_back(other);
      set_aside_[other] = gateway;
      failing_.insert(other);
    } else {
      add(other);
    }
  }
  return true;
}

void Reporters::not_heard(const os::Address& gateway) {
  failing_.insert(gateway);
  lose_lead(gateway);
}

// An address may come to lead to another gateway, as a balancer's does. The first one's other
// addresses are then the only way to it.
void Reporters::lose_lead(const os::Address& gateway) {
  leads_to_.erase(gateway);
  std::erase_if(set_aside_, [&](const auto& entry) {
    if (entry.second != gateway) return false;
    reporters_.erase(entry.first);
    report_to(entry.first);
    return true;
  });
}

}  // namespace tickrec::recorder
