#include "gateway/changes/admitter.hpp"

#include <ranges>

#include "base/log.hpp"
#include "base/text.hpp"
#include "gateway/index/timing.hpp"
#include "ledger/admission.hpp"
#include "ledger/change_form.hpp"
#include "ledger/keepers.hpp"

namespace tickrec::gateway {
namespace {

constexpr os::Duration kPeriodInSetUp = 100ms;
constexpr int kMostNamed = 5;

}  // namespace

Admitter::Admitter(os::Host& host, const Index& index, const Readiness& readiness,
                   Proposer& proposer, Gateways gateways, std::vector<os::Address> configured)
    : host_(host),
      index_(index),
      readiness_(readiness),
      proposer_(proposer),
      gateways_(std::move(gateways)),
      configured_(std::move(configured)),
      tasks_(host.loop) {
  tasks_.spawn(keep_setting_up());
}

os::Task<> Admitter::keep_setting_up() {
  for (;;) {
    co_await os::sleep(host_.loop, is_in_use() ? os::Duration(kHeartbeat) : kPeriodInSetUp);
    if (readiness_.caught_up() && index_.marks().size() > 0)
      first_mark_seen_ = std::min(first_mark_seen_, host_.loop.now());
    if (is_in_use() || !proposer_.feed().is_in_touch()) continue;
    ledger::Change change;
    const ledger::Admit& admit = *change.mutable_admit() = set_up_so_far();
    if (!admit.ends_set_up() && admit.addresses().empty()) continue;
    const auto done = co_await os::attempt(proposer_.propose(change));
    if (done && admit.ends_set_up())
      log::info("the set-up is over, so new servers must be admitted");
  }
}

ledger::Admit Admitter::set_up_so_far() const {
  std::vector<os::Address> servers = gateways_();
  const size_t recorders = std::max<size_t>(index_.fleet().size(), index_.members().size());
  const bool is_over =
      host_.loop.now() - ledger::last_call_of_set_up(recorders) >= first_mark_seen_;
  if (is_over) servers.insert(servers.end(), configured_.begin(), configured_.end());
  // Those that report are admitted at once, in case they and this gateway stop before they join.
  for (const auto& [id, recorder] : index_.fleet().all()) {
    if (!recorder.fenced && (is_over || recorder.up())) servers.push_back(recorder.info.address());
  }
  std::erase(servers, "");
  // The last change names the admitted too, since it may reach a ledger that has just been founded.
  const auto is_new = [this](const os::Address& at) { return !is_admitted(at); };
  const auto new_count = std::ranges::stable_partition(servers, is_new).begin() - servers.begin();
  if (!is_over) servers.resize(new_count);
  ledger::Admit admit;
  for (const os::Address& address : servers | std::views::take(ledger::kMostInChange))
    admit.add_addresses(address);
  admit.set_ends_set_up(is_over && new_count <= ledger::kMostInChange);
  return admit;
}

bool Admitter::must_wait(const protocol::Inventory& inventory) const {
  return !inventory.fenced() &&
         ledger::is_stranger(proposer_.feed().keepers(), inventory.usage()) &&
         !is_admitted(inventory.recorder().address());
}

void Admitter::put_right(const protocol::Inventory& inventory) {
  ledger::Client& client = proposer_.feed().client();
  const uint64_t origin = inventory.fenced() ? 0 : inventory.usage().admitted_to();
  has_heard_member_ = has_heard_member_ || origin != 0;
  // A keeper's address is asked anyway. If all of them have new disks, word of the ledger that is
  // gone would keep them from founding one.
  const bool is_apart = origin != 0 && origin != client.keepers().lineage().origin() &&
                        ledger::seat_of(client.keepers(), inventory.recorder()) < 0;
  if (must_wait(inventory) || is_apart)
    tasks_.spawn(client.compare_with({inventory.recorder().address()}, must_wait(inventory)));
}

std::optional<protocol::Inventory> Admitter::amend(const protocol::Inventory& inventory) const {
  if (!must_wait(inventory)) return std::nullopt;
  protocol::Inventory amended = inventory;
  amended.set_fenced(true);
  ledger::note_awaited_admission(*amended.mutable_usage(), inventory.recorder().address());
  return amended;
}

void Admitter::omit_strangers(protocol::Inventory::Reply& reply) const {
  const ledger::Keepers& keepers = proposer_.feed().keepers();
  const auto may_be_stranger = [&](const protocol::RecorderInfo& neighbour) {
    const protocol::Usage& usage = index_.fleet().find(RecorderId(neighbour.id()))->usage;
    if (!keepers.has_lineage())
      return has_heard_member_ && usage.has_admitted_to() && usage.admitted_to() == 0;
    return ledger::is_stranger(keepers, usage) && !is_admitted(neighbour.address());
  };
  auto& named = *reply.mutable_neighbours();
  named.erase(std::remove_if(named.begin(), named.end(), may_be_stranger), named.end());
}

uint64_t Admitter::admitted_to(const protocol::Inventory& inventory) const {
  const LedgerFeed& feed = proposer_.feed();
  const bool is_news = ledger::is_stranger(feed.keepers(), inventory.usage()) &&
                       is_admitted(inventory.recorder().address());
  return is_news ? feed.admitting_origin() : 0;
}

os::Task<> Admitter::require_admitted() {
  const os::Address self = gateways_().front();
  co_await proposer_.prepare_for_marks();
  if (!is_in_use() || is_admitted(self)) co_return;
  fail(Cause::kRefused, "this gateway releases nothing: {}", ledger::why_not_admitted(self));
}

os::Task<ledger::AdmitServer::Reply> Admitter::admit_self(protocol::Caller caller) {
  const os::Address self = gateways_().front();
  ledger::AdmitServer::Reply reply;
  if (!is_admitted(self)) co_await proposer_.prepare();
  if (is_admitted(self)) co_return reply;
  reply.set_was_waiting(is_in_use());
  ledger::Change change;
  change.mutable_admit()->add_addresses(self);
  proposer_.sign(change, caller, 0);
  co_await proposer_.propose(std::move(change));
  log::info("the gateway was admitted", "by", caller.name);
  co_return reply;
}

void Admitter::name_waiting(protocol::GetStatus::Reply& status) const {
  std::set<os::Address> waiting;
  for (const auto& [id, recorder] : index_.fleet().all()) {
    if (recorder.usage.awaits_admission()) waiting.insert(recorder.info.address());
  }
  for (const os::Address& gateway : gateways_()) {
    if (is_in_use() && proposer_.feed().is_in_touch() && !is_admitted(gateway))
      waiting.insert(gateway);
  }
  if (waiting.empty()) return;
  status.mutable_awaiting_admission()->Assign(waiting.begin(), waiting.end());
  const auto named = status.awaiting_admission() | std::views::take(kMostNamed);
  status.add_warnings(fmt::format(
      "new servers, which store and release nothing until they are admitted: {} ({}{}); unless "
      "they are a drill's, run 'tickrec admit --all'",
      waiting.size(), printable(fmt::to_string(fmt::join(named, ", "))),
      waiting.size() > kMostNamed ? ", and more" : ""));
}

}  // namespace tickrec::gateway
