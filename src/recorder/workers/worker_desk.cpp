#include "recorder/workers/worker_desk.hpp"

#include "protocol/heartbeat.hpp"
#include "recorder/store/listing.hpp"

namespace tickrec::recorder {

using namespace std::chrono_literals;

WorkerDesk::WorkerDesk(os::Host& host, const Store& store, const protocol::RecorderInfo& self,
                       const protocol::Gatekeeper& gatekeeper, Directory& directory,
                       Reporters& reporters)
    : loop_(host.loop),
      store_(store),
      self_(self),
      gatekeeper_(gatekeeper),
      attendance_(host, directory.roster(), directory.overlay(),
                  [&reporters] { reporters.note_news(true); }),
      verifier_(host, {.locate = std::bind_front(&WorkerDesk::own_copies, this),
                       .near_workers = std::bind_front(&Attendance::on_this_machine, &attendance_),
                       .all_workers = std::bind_front(&WorkerDesk::all_workers, this),
                       .is_fleet_small = [&directory] { return directory.links_all(); },
                       .on_news = std::bind_front(&Reporters::note_news, &reporters)}) {}

protocol::Attend::Reply WorkerDesk::answer(const protocol::Attend& request) {
  protocol::Attend::Reply reply = attendance_.answer(request);
  for (const auto& [address, gateway] : gateways_) {
    if (loop_.now() >= gateway.answers_until) continue;
    reply.add_gateways(address);
    if (gateway.is_older) reply.add_enlist_with(address);
    if (gateway.knows_time) reply.set_agreed_unix_ms(gatekeeper_.now_unix_ms());
  }
  return reply;
}

void WorkerDesk::tell(const os::Address& gateway, protocol::Inventory& inventory) {
  protocol::WorkerNews news;
  attendance_.tell(news);
  const auto known = gateways_.find(gateway);
  if (known != gateways_.end() && !known->second.is_older) verifier_.tell(news);
  if (attendance_.roster().size() == 0) {
    news.clear_wanted();
    news.set_reaches_no_worker(true);
  }
  inventory.set_workers(news.SerializeAsString());
}

void WorkerDesk::hear(const os::Address& gateway, const protocol::Inventory::Reply& reply) {
  std::erase_if(gateways_,
                [this](const auto& any) { return any.second.answers_until < loop_.now(); });
  gateways_[gateway] = {.is_older = !reply.has_workers(),
                        .knows_time = reply.agreed_unix_ms() != 0,
                        .answers_until = loop_.now() + 3 * protocol::heartbeat_of(reply)};
  protocol::WorkerNews::Reply orders;
  if (!reply.has_workers() || !orders.ParseFromString(reply.workers())) return;
  attendance_.hear(orders);
  verifier_.hear(orders);
}

protocol::LocateMark::Reply WorkerDesk::own_copies(const MarkId& mark) const {
  protocol::LocateMark::Reply located;
  *located.mutable_holds() = list_holds(store_, mark, loop_.now()).holds();
  if (located.holds().empty()) return located;
  *located.add_holders() = self_;
  located.set_settled(true);    // A verification reads the stored bytes, and needs no shortcut.
  located.set_confirmed(true);  // The ledger judges the proof.
  return located;
}

std::vector<protocol::WorkerLoad> WorkerDesk::all_workers() {
  google::protobuf::RepeatedPtrField<protocol::WorkerLoad> named;
  attendance_.roster().name_some(schedule::kMostListed, named);
  return {named.begin(), named.end()};
}

}  // namespace tickrec::recorder
