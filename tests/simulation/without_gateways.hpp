#pragma once

#include <gmock/gmock.h>

#include "base/log.hpp"
#include "gateway/fake_inventories.hpp"
#include "protocol/directory.hpp"
#include "simulation/studio.hpp"

namespace tickrec::simulation {

using namespace std::chrono_literals;
using protocol::LocateMark;
using testing::HasSubstr;

// A fleet, and an engineer whose settings name only some of its recorders.
class WithoutGateways : public testing::Test {
 protected:
  struct Saved {
    MarkId id;
    std::vector<os::Address> holders;
  };

  void start(Shape shape, unsigned doubled_machines = 0) {
    log::set_level(log::Level::kOff);
    shape.doubled_machines = doubled_machines;
    shape.gateways = 1;
    shape.budget_bytes = 10'000'000;
    studio.emplace(universe, shape);
    for (const auto& [address, options] : studio->recorder_options) addresses.push_back(address);
    std::ranges::shuffle(addresses, random());
    settings.recorders.assign(addresses.end() - 4, addresses.end());
    universe.run_for(20s);
    universe.wires.on_reply = [this](const sim::Wires::Request& call, const Bytes&) {
      const std::string name(protocol::detail::open_request(call.payload).name);
      (name == "tickrec.ledger.Canvass" ? canvassed : peers)[call.from].insert(call.to);
      ++calls[name];
    };
  }

  os::Random& random() { return desk.host().random; }
  Node& gateway() { return studio->gateways.front(); }
  const std::string& machine_of(const os::Address& recorder) {
    return studio->recorder_at(recorder).machine;
  }
  template <typename Request>
  typename Request::Reply ask(const os::Address& to, const Request& request) {
    return desk.run(protocol::call(desk.host(), to, request, 10s));
  }

  // On the recorders from `first` on.
  Saved save(size_t first, const MarkId* id = nullptr) {
    protocol::Keep keep;
    format::Hold& hold = *keep.mutable_hold() =
        gateway::testing::fake_hold(random(), gateway::testing::fake_session(random()));
    if (id != nullptr) hold.mutable_mark()->set_id(id->bytes());
    keep.add_objects(random().bytes(100));
    *hold.add_pieces() =
        format::pack(format::Piece::LOG, {}, {format::Object(keep.objects(0))}).piece;
    Saved saved{MarkId(hold.mark().id())};
    for (size_t copy = 0; copy < 3; ++copy) {
      saved.holders.push_back(addresses[(first + copy) % addresses.size()]);
      EXPECT_EQ(ask(saved.holders.back(), keep).answer(), protocol::Keep::Reply::HELD);
    }
    return saved;
  }

  void release(const MarkId& mark) {
    protocol::ReleaseMarks request;
    request.add_marks(mark.hex());
    ask(studio->gateway_addresses[0], request);
  }

  // As a new process would.
  os::Outcome<LocateMark::Reply> locate(const std::string& hex) {
    protocol::Gateways none(desk.host(), {});
    protocol::Directory directory(desk.host(), none, settings);
    LocateMark request;
    request.set_mark(hex);
    const os::Time start = universe.now();
    auto located = desk.run(os::attempt(directory.locate(request)));
    slowest = std::max(slowest, universe.now() - start);
    return located;
  }
  std::string refusal(const std::string& hex) {
    const auto located = locate(hex);
    return located ? "it was opened" : located.error().what();
  }

  size_t most_peers() {
    size_t most = 0;
    for (const auto& [machine, called] : peers) {
      if (machine.starts_with("disk")) most = std::max(most, called.size());
    }
    return most;
  }
  uint64_t surveys() { return calls["tickrec.protocol.Survey"]; }

  sim::Universe universe;
  std::optional<Studio> studio;
  std::vector<os::Address> addresses;  // The last few are the seeds.
  protocol::Settings settings;
  sim::Process desk{universe, "desk", protocol::Role::kOperator};
  std::map<std::string, std::set<os::Address>> peers;  // But for those that it canvasses.
  std::map<std::string, std::set<os::Address>> canvassed;
  std::map<std::string, uint64_t> calls;
  os::Duration slowest{};
};

}  // namespace tickrec::simulation
