// The gateway's account of a session is stale, and its recorders have another.
#include "protocol/mark_maker.hpp"

#include <gmock/gmock.h>

#include "sim/universe.hpp"

namespace tickrec::protocol {
namespace {

using namespace std::chrono_literals;
using format::Piece;

class StaleGateway : public testing::Test {
 protected:
  StaleGateway() {
    summary().mutable_session()->set_steps_per_second(10);
    server_.on<DescribeSession>(kAnyone, [this](const auto&, const auto&) { return described_; });
    server_.on<LocateSteps>(kAnyone, [this](const auto&, const auto&) { return located; });
  }

  SessionSummary& summary() { return *described_.mutable_summary(); }
  void store(Piece::Kind kind, uint64_t first, uint64_t last) {
    *located.add_pieces() =
        format::pack(kind, {Step(first), Step(last)}, {format::Object("bytes")}).piece;
  }
  Error failure_to_mark(std::optional<Step> step) {
    Gateways gateways(engineer_.host(), {"gateway:1"});
    MarkMaker maker(engineer_.host(), gateways, 3);
    return engineer_.run(os::attempt(maker.mark("5e55", step, {}, {1s, 10s}))).error();
  }

  LocateSteps::Reply located;

 private:
  DescribeSession::Reply described_;
  sim::Universe universe_{1};
  sim::Process gateway_{universe_, "gateway", Role::kServer};
  sim::Process engineer_{universe_, "engineer", Role::kEngineer};
  Server server_{gateway_.host(), gateway_.gatekeeper(), "gateway:1"};
};

TEST_F(StaleGateway, AStepThatWasJustEvictedIsRefusedThoughLaterOnesAreKept) {
  *summary().add_kept() = format::to_steps({Step(0), Step(300)});
  store(Piece::BUILD, 0, 0);
  store(Piece::BASE, 100, 100);
  store(Piece::LOG, 100, 300);
  const Error error = failure_to_mark(Step(90));
  EXPECT_EQ(error.cause(), Cause::kRefused);
  EXPECT_THAT(error.what(), testing::StartsWith("step 90 cannot be re-run"));
}

TEST_F(StaleGateway, StepsThatItCannotReachAreNotCalledGone) {
  *summary().add_unreachable() = format::to_steps({Step(0), Step(300)});
  located.set_silent_holders(3);
  EXPECT_EQ(failure_to_mark(std::nullopt).cause(), Cause::kUnavailable);
}

}  // namespace
}  // namespace tickrec::protocol
