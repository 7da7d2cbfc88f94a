#include "simulation/ballast.hpp"

#include "gateway/fake_inventories.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::simulation {
namespace {

using namespace std::chrono_literals;
using protocol::Keep;

Keep new_ballast(os::Random& random, uint64_t bytes) {
  Keep keep;
  keep.set_repair(true);
  keep.set_yields(true);
  format::Hold& hold = *keep.mutable_hold() =
      gateway::testing::fake_hold(random, gateway::testing::fake_session(random));
  keep.add_objects(random.bytes(16) + Bytes(bytes, '.'));
  *hold.add_pieces() =
      format::pack(format::Piece::LOG, {}, {format::Object(keep.objects(0))}).piece;
  return keep;
}

}  // namespace

void fill_bins(Studio& studio, Referee& referee) {
  sim::Process server(studio.universe, "filler");
  sim::Process desk(studio.universe, "tidier", protocol::Role::kOperator);
  std::vector<os::Address> with_room;
  for (const auto& [address, options] : studio.recorder_options) with_room.push_back(address);
  protocol::ReleaseMarks release;
  while (!with_room.empty()) {
    const Keep keep = new_ballast(studio.universe.random(), studio.shape.budget_bytes / 80);
    const MarkId mark(keep.hold().mark().id());
    referee.ballast[mark] = {};
    std::ranges::shuffle(with_room, studio.universe.random());
    size_t copies = 0;
    std::erase_if(with_room, [&](const os::Address& recorder) {
      if (copies == kCopies) return false;
      const Keep::Reply reply = server.run(protocol::call(server.host(), recorder, keep, 10s));
      if (reply.answer() != Keep::Reply::HELD) return true;
      ++copies;
      return false;
    });
    if (copies > 0) release.add_marks(mark.hex());
  }
  studio.universe.run_for(5s);
  desk.run(protocol::call(desk.host(), studio.gateway_addresses.front(), release, 1min));
  studio.universe.run_for(30s);
}

}  // namespace tickrec::simulation
