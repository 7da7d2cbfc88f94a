#include "recorder/member/revocations.hpp"

#include <algorithm>

#include "protocol/heartbeat.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using protocol::ListRevocations;

// Neighbours are asked only once the ledger's news is this late.
constexpr os::Duration kNewsOverdue = 2s;
constexpr os::Duration kTimeout = 3s;
// As often as a gateway would have told.
constexpr os::Duration kAskingPeriod = 1s;
// Others that are frozen or cut off must not keep people from a recorder for longer.
constexpr os::Duration kLongestCatchUp = 500ms;
// It takes two to outvote this machine.
constexpr size_t kFewestOtherCalendars = 2;

// The median, with this machine's own 0. Of two in the middle, the one that is nearer to that.
int64_t agreed_lead_ms(const std::map<std::string, int64_t>& by_machine) {
  std::vector<int64_t> leads_ms{0};
  for (const auto& [machine, lead_ms] : by_machine) leads_ms.push_back(lead_ms);
  std::ranges::sort(leads_ms);
  return std::clamp<int64_t>(0, leads_ms[(leads_ms.size() - 1) / 2], leads_ms[leads_ms.size() / 2]);
}

}  // namespace

Revocations::Revocations(os::Host& host, Store& store, protocol::Gatekeeper& gatekeeper,
                         const protocol::RecorderInfo& self, Others others)
    : host_(host),
      store_(store),
      gatekeeper_(gatekeeper),
      self_(self),
      others_(std::move(others)),
      news_due_(os::Time::min()),
      catching_up_until_(host.loop.now() + kLongestCatchUp),
      caught_up_(host.loop),
      tasks_(host.loop) {
  for (const std::string& token : store.tombstones.revoked_tokens()) gatekeeper_.revoke(token);
  tasks_.spawn(keep_asking());
}

os::Task<> Revocations::catch_up() {
  if (host_.loop.now() < catching_up_until_) co_await caught_up_.wait_until(catching_up_until_);
}

void Revocations::hear_from_gateway(const protocol::Inventory::Reply& reply) {
  has_heard_another_ = true;
  if (reply.agreed_unix_ms() != 0) news_due_ = host_.loop.now() + protocol::heartbeat_of(reply);
  gatekeeper_.hear_agreed_time(reply.agreed_unix_ms());
  for (const std::string& token : reply.revoked_tokens()) revoke(token);
}

void Revocations::hear_from_ledger(int64_t unix_ms) {
  has_heard_another_ = true;
  news_due_ = std::max(news_due_, host_.loop.now() + kAskingPeriod);
  gatekeeper_.hear_agreed_time(unix_ms);
}

os::Task<ListRevocations::Reply> Revocations::answer(ListRevocations request) {
  for (const std::string& token : request.revoked_tokens()) revoke(token);
  if (!request.revoked_tokens().empty()) co_await store_.volume.sync_all();
  ListRevocations::Reply reply;
  reply.set_unix_ms(host_.loop.unix_ms());
  for (const std::string& token : store_.tombstones.revoked_tokens())
    reply.add_revoked_tokens(token);
  co_return reply;
}

void Revocations::revoke(const std::string& token_id) {
  gatekeeper_.revoke(token_id);
  store_.tombstones.note_revocation(token_id);
}

os::Task<> Revocations::keep_asking() {
  co_await ask_others();
  catching_up_until_ = os::Time::min();
  caught_up_.notify();
  for (;;) {
    co_await os::sleep(host_.loop, host_.budget.paced(kAskingPeriod));
    if (host_.loop.now() >= news_due_ + kNewsOverdue) co_await ask_others();
  }
}

// Neighbours form a ring, so what one recorder knows goes all the way round. A new disk names
// none, and an old one may name only those that are gone.
os::Task<> Revocations::ask_others() {
  std::set<os::Address> addresses;
  for (const protocol::RecorderInfo& other : store_.neighbours.list())
    addresses.insert(other.address());
  for (const os::Address& other : others_()) addresses.insert(other);
  const ListRevocations question;
  os::Group<os::Address, ListRevocations::Reply> calls(host_.loop);
  for (const os::Address& address : addresses)
    calls.add(address, protocol::call(host_, address, question, kTimeout));
  std::map<std::string, int64_t> leads_ms;  // Of each machine's time over this one's.
  while (auto finished = co_await calls.next()) {
    if (!finished->outcome) continue;
    for (const std::string& token : finished->outcome->revoked_tokens()) revoke(token);
    if (finished->outcome->recorder().machine() != self_.machine()) has_heard_another_ = true;
    if (const int64_t unix_ms = finished->outcome->unix_ms(); unix_ms != 0)
      leads_ms[finished->outcome->recorder().machine()] = unix_ms - host_.loop.unix_ms();
  }
  leads_ms.erase(self_.machine());  // It may have other recorders, and has one vote.
  if (leads_ms.size() >= kFewestOtherCalendars)
    gatekeeper_.hear_agreed_time(host_.loop.unix_ms() + agreed_lead_ms(leads_ms));
}

}  // namespace tickrec::recorder
