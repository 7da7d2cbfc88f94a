#include "simulation/autopsy.hpp"

#include "protocol/fetcher.hpp"
#include "protocol/rpc.hpp"
#include "sim/universe.hpp"

namespace tickrec::simulation {
namespace {

using namespace std::chrono_literals;

bool readable(sim::Process& examiner, const os::Address& recorder, const format::Hold& hold) {
  std::vector<protocol::Wanted> wanted;
  for (const format::Piece& piece : hold.pieces()) protocol::want(wanted, piece);
  protocol::Fetcher fetcher(examiner.host(), {recorder});
  return examiner.run(fetcher.fetch(wanted, [](const format::Object&) {})).empty();
}

}  // namespace

Remains autopsy(const sim::Storage& disk, recorder::RecorderOptions options, const MarkId& mark) {
  Remains remains;
  sim::Universe morgue;
  morgue.storage(options.machine) = disk.durable_copy();

  // It stands in for a gateway that knows of no release.
  sim::Process examiner(morgue, "examiner");
  bool heard_all = false;
  protocol::Server gateway(examiner.host(), examiner.gatekeeper(), "examiner:1");
  gateway.on<protocol::Inventory>(protocol::kServers, [&](const auto&, const auto& inventory) {
    for (const format::Tombstone& tombstone : inventory.tombstones()) {
      if (tombstone.hold().empty()) remains.released.emplace(tombstone.mark());
    }
    heard_all = !inventory.more();
    protocol::Inventory::Reply reply;
    reply.set_caught_up(true);
    return reply;
  });

  options.gateways = {gateway.address()};
  sim::Process body(morgue, options.machine);
  body.start<recorder::Recorder>(body.host(), options, body.gatekeeper());
  morgue.run_until([&] { return heard_all; }, 1min);
  morgue.run_for(10ms);

  protocol::ListHolds request;
  request.set_mark(mark.bytes());
  auto listed =
      examiner.run(os::attempt(protocol::call(examiner.host(), options.listen, request, 10s)));
  if (!listed) return remains;
  for (const format::Hold& hold : listed->holds()) {
    if (readable(examiner, options.listen, hold)) remains.holds[HoldId(hold.id())] = hold;
  }
  return remains;
}

}  // namespace tickrec::simulation
