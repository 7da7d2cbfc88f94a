#pragma once

#include <gtest/gtest.h>

#include <map>
#include <optional>

#include "protocol/gateway.pb.h"
#include "protocol/rpc.hpp"
#include "sim/universe.hpp"

namespace tickrec::recorder::testing {

constexpr const char* kGatewayAddress = "gateway:7400";

// Applies inventories as a gateway must, and answers what the test tells it to.
class FakeGateway {
 public:
  struct View {
    protocol::RecorderInfo recorder;
    uint64_t boot = 0;
    uint64_t sequence = 0;
    uint32_t heartbeat_ms = 0;
    std::map<Bytes, protocol::HoldEntry> holds;
    std::map<Bytes, protocol::SessionEntry> sessions;
    std::map<Bytes, Bytes> reports;
    std::vector<format::Tombstone> tombstones;
    std::vector<format::Fact> facts;
    std::vector<std::string> neighbours;
  };

  FakeGateway(sim::Universe& universe, const std::string& machine)
      : process_(universe, machine),
        server_(process_.host(), process_.gatekeeper(), machine + ":7400") {
    server_.on<protocol::Inventory>(
        protocol::kServers, [this](auto, const protocol::Inventory& sent) { return apply(sent); });
    server_.on<protocol::LocateMark>(protocol::kReaders, [this](auto, auto) {
      protocol::LocateMark::Reply located;
      for (const auto& [machine, view] : views) *located.add_holders() = view.recorder;
      return located;
    });
    reply.set_caught_up(true);
  }

  std::map<std::string, View> views;  // By machine.
  unsigned listings = 0;
  protocol::Inventory::Reply reply;

 private:
  protocol::Inventory::Reply apply(const protocol::Inventory& sent) {
    View& view = views[sent.recorder().machine()];
    if (sent.boot() == view.boot && sent.sequence() <= view.sequence) return reply;
    if (sent.first()) {
      ++listings;
      view = {sent.recorder(), sent.boot()};
    } else if (sent.boot() != view.boot || sent.sequence() != view.sequence + 1) {
      protocol::Inventory::Reply lost;
      lost.set_start_over(true);
      return lost;
    }
    view.sequence = sent.sequence();
    view.heartbeat_ms = sent.heartbeat_ms();
    for (const auto& neighbour : sent.neighbours()) view.neighbours.push_back(neighbour.machine());
    for (const auto& entry : sent.holds()) view.holds[entry.hold().id()] = entry;
    for (const Bytes& id : sent.dropped_holds()) view.holds.erase(id);
    for (const auto& entry : sent.sessions()) {
      view.sessions[entry.id()] = entry;
      if (!entry.report().empty()) view.reports[entry.id()] = entry.report();
    }
    for (const Bytes& id : sent.dropped_sessions()) view.sessions.erase(id);
    for (const auto& tombstone : sent.tombstones()) view.tombstones.push_back(tombstone);
    for (const auto& fact : sent.facts()) view.facts.push_back(fact);
    return reply;
  }

  sim::Process process_;
  protocol::Server server_;
};

}  // namespace tickrec::recorder::testing
