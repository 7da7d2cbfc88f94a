#include "recorder/reporters.hpp"

#include <algorithm>

#include "base/log.hpp"

namespace tickrec::recorder {

Reporters::Reporters(os::Host& host, Store& store, Blank blank, OnReply on_reply)
    : host_(host),
      store_(store),
      blank_(std::move(blank)),
      on_reply_(std::move(on_reply)),
      caught_up_(store.holds.size() == 0) {}

void Reporters::add(const os::Address& gateway) {
  if (known_.configure(gateway)) start(gateway);
}

void Reporters::start(const os::Address& gateway) {
  if (reached_at_.contains(gateway)) return;
  gateways_.push_back(gateway);
  reporters_.try_emplace(gateway, host_, store_, static_cast<Reporter::Owner&>(*this), gateway);
}

void Reporters::forget(const os::Address& gateway) {
  reporters_.erase(gateway);
  draining_.erase(gateway);
  failing_.erase(gateway);
  std::erase(gateways_, gateway);
  std::erase_if(reached_at_, [&](const auto& entry) { return entry.second == gateway; });
  log::info("gateway forgotten", "gateway", gateway);
}

bool Reporters::heard(const os::Address& gateway, const protocol::Inventory::Reply& reply,
                      bool whole) {
  draining_.erase(gateway);
  failing_.erase(gateway);
  // One gateway may have two addresses, and two reporters would undo each other's listings.
  if (!reply.gateways().empty() &&
      reached_at_.try_emplace(reply.gateways(0), gateway).first->second != gateway) {
    failing_.insert(gateway);
    return false;
  }
  if (reply.draining()) draining_.insert(gateway);
  if (whole && reply.caught_up() && !std::exchange(caught_up_, true)) {
    log::info("caught up on releases", "gateway", gateway);
  }
  if (whole && reply.in_touch()) in_touch_at_ = host_.loop.now();
  if (whole && reply.caught_up() && reply.vouched()) vouched_at_ = host_.loop.now();
  store_.neighbours.offer(reply.neighbours());
  on_reply_(reply);
  const auto change = known_.hear(gateway, reply.gateways(), host_.loop.now());
  for (const os::Address& other : change.gone) forget(other);
  for (const os::Address& other : change.added) start(other);
  return true;
}

void Reporters::not_heard(const os::Address& gateway) {
  draining_.erase(gateway);
  failing_.insert(gateway);
}

}  // namespace tickrec::recorder
