#include "worker/core/attendant.hpp"

#include <gtest/gtest.h>

#include "sim/universe.hpp"

namespace tickrec::worker {
namespace {

using namespace std::chrono_literals;

TEST(Attendant, OutlivesAGatewayOfTheLastReleaseAndEnlistsAgain) {
  sim::Universe universe;
  std::optional<sim::Process> gateway;
  int enlistments = 0;
  const auto start_gateway = [&] {  // It knows no Attend.
    gateway.emplace(universe, "gateway");
    gateway->start<protocol::Server>(gateway->host(), gateway->gatekeeper(), "gateway:1")
        .on<protocol::Enlist>(protocol::kServers,
                              [&](const protocol::Caller&, const protocol::Enlist&) {
                                ++enlistments;
                                return protocol::Enlist::Reply();
                              });
  };
  protocol::Settings settings;
  settings.gateways = {"gateway:1"};
  settings.recorders = settings.gateways;
  sim::Process worker(universe, "worker");
  auto& gateways = worker.start<protocol::Gateways>(worker.host(), settings.gateways);
  worker.start<Attendant>(worker.host(), worker.gatekeeper(), gateways, settings,
                          [] { return protocol::WorkerState(); });
  for (int life = 0; life < 2; ++life) {
    enlistments = 0;
    start_gateway();
    universe.run_for(30s);
    EXPECT_GT(enlistments, 0);
    gateway.reset();
    universe.run_for(30s);
    ASSERT_FALSE(worker.failure()) << worker.failure()->what();
  }
}

}  // namespace
}  // namespace tickrec::worker
