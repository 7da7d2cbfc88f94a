#include "recorder/revocations.hpp"

#include "protocol/cluster_facts.hpp"
#include "protocol/heartbeat.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using protocol::ListRevocations;

// Gateways bring revocations. Neighbours are asked only once they are this late.
constexpr os::Duration kGatewayOverdue = 2s;
constexpr os::Duration kTimeout = 3s;
// As often as a gateway would have told.
constexpr os::Duration kAskingPeriod = 1s;

}  // namespace

Revocations::Revocations(os::Host& host, Store& store, protocol::Gatekeeper& gatekeeper)
    : host_(host),
      store_(store),
      gatekeeper_(gatekeeper),
      gateway_due_(host.loop.now() + protocol::kHeartbeat),
      tasks_(host.loop) {
  for (const std::string& token : store.ledger.revoked_tokens()) gatekeeper_.revoke(token);
  tasks_.spawn(ask_neighbours());
}

void Revocations::hear_from_gateway(const protocol::Inventory::Reply& reply) {
  gateway_due_ = host_.loop.now() + protocol::heartbeat_of(reply);
  for (const std::string& token : reply.revoked_tokens()) revoke(token);
}

void Revocations::hear(const protocol::Append& records) {
  for (const format::Fact& fact : records.facts()) {
    if (const std::optional<std::string> token = protocol::token_revoked_by(fact)) revoke(*token);
  }
}

os::Task<ListRevocations::Reply> Revocations::answer(ListRevocations request) {
  for (const std::string& token : request.revoked_tokens()) revoke(token);
  if (!request.revoked_tokens().empty()) co_await store_.volume.sync_all();
  ListRevocations::Reply reply;
  for (const std::string& token : store_.ledger.revoked_tokens()) reply.add_revoked_tokens(token);
  co_return reply;
}

void Revocations::revoke(const std::string& token_id) {
  gatekeeper_.revoke(token_id);
  store_.ledger.note_revocation(token_id);
}

// Neighbours form a ring, so what one recorder knows goes all the way round.
os::Task<> Revocations::ask_neighbours() {
  const ListRevocations question;
  for (;;) {
    co_await os::sleep(host_.loop, kAskingPeriod);
    if (host_.loop.now() < gateway_due_ + kGatewayOverdue) continue;
    os::Group<os::Address, ListRevocations::Reply> calls(host_.loop);
    for (const protocol::RecorderInfo& other : store_.neighbours.list())
      calls.add(other.address(), protocol::call(host_, other.address(), question, kTimeout));
    while (auto finished = co_await calls.next()) {
      if (!finished->outcome) continue;
      for (const std::string& token : finished->outcome->revoked_tokens()) revoke(token);
    }
  }
}

}  // namespace tickrec::recorder
