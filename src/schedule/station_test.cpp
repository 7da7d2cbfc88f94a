#include "schedule/station.hpp"

#include <gmock/gmock.h>

#include "sim/universe.hpp"

namespace tickrec::schedule {
namespace {

using namespace std::chrono_literals;
using protocol::Query;
using testing::UnorderedElementsAre;

// Each play has six segments of 10 s.
struct StationTest : testing::Test {
  StationTest() { station.serve(server); }

  os::Task<Query::Reply> work(const Query&, Play& play) {
    Query::Reply reply;
    reply.set_body(std::to_string(++begun));
    for (int segment = 0; segment < 6; ++segment) {
      co_await os::sleep(process.host().loop, 10s);
      play.finish({});
    }
    ++finished;
    co_return reply;
  }
  os::Task<> await_answer(Query query) {
    auto reply = co_await os::attempt(protocol::call(caller.host(), "worker:1", query, 1h));
    answers.push_back(!reply                  ? "dropped"
                      : reply->has_too_busy() ? "busy"
                      : reply->is_cut()
                          ? fmt::format("cut at {}", reply->progress().segments_size())
                          : reply->body());
  }
  // An empty play equals no other.
  void ask(const Bytes& play, Query query = {}) {
    query.set_play(play);
    query.set_is_cold(play.empty());
    tasks.spawn(await_answer(query));
    universe.run_for(1s);
  }
  static Query with_id(uint64_t id) {
    Query query;
    query.set_id(id);
    return query;
  }
  void steer(uint64_t id, uint32_t revision, uint32_t segments) {
    protocol::StillWaiting ping;
    ping.set_query(id);
    ping.set_revision(revision);
    ping.set_segments(segments);
    caller.run(protocol::call(caller.host(), "worker:1", ping, 1s));
  }

  sim::Universe universe;
  sim::Process process{universe, "worker"};
  sim::Process caller{universe, "caller"};
  int begun = 0;
  int finished = 0;
  double spare_cores = 8;
  std::vector<std::string> answers;
  Queue queue{process.host().loop, 8};
  Station station{process.host(),
                  queue,
                  {.admit = [](protocol::Caller, const Query&) -> os::Task<> { co_return; },
                   .check = [](const protocol::Caller&) {},
                   .load = [this](Urgency urgency) { return queue.load_for(urgency, spare_cores); },
                   .work = std::bind_front(&StationTest::work, this),
                   .trouble = [] { return ""; }}};
  protocol::Server server{process.host(), process.gatekeeper(), "worker:1"};
  os::Scope tasks{caller.host().loop};
};

TEST_F(StationTest, OnlyEqualQueriesThatOverlapShareAPlay) {
  for (const char* play : {"a", "a", "b", "", ""}) ask(play);
  universe.run_for(2min);
  ask("a");
  universe.run_for(2min);
  EXPECT_THAT(answers, UnorderedElementsAre("1", "1", "2", "3", "4", "5"));
}

TEST_F(StationTest, APlayOutlastsItsFirstCallerAndEndsWithItsLast) {
  ask("shared", with_id(1));
  ask("shared");
  ask("forsaken", with_id(2));
  universe.run_for(2min);
  EXPECT_THAT(answers, UnorderedElementsAre("dropped", "1", "dropped"));
  EXPECT_EQ(finished, 1);
}

TEST_F(StationTest, CuttingASharedPlayAnswersOnlyThatCaller) {
  ask("shared", with_id(1));
  ask("shared");
  steer(1, 2, 1);
  steer(1, 1, 0);  // It was overtaken on its way.
  universe.run_for(2min);
  EXPECT_THAT(answers, UnorderedElementsAre("cut at 1", "1"));
}

TEST_F(StationTest, AnOfferIsTakenOnlyByAFreeCoreOrAnEqualPlay) {
  spare_cores = 0.4;
  Query offer;
  offer.set_is_an_offer(true);
  for (const char* play : {"a", "b", "a"}) ask(play, offer);
  universe.run_for(2min);
  EXPECT_THAT(answers, UnorderedElementsAre("1", "busy", "1"));
}

}  // namespace
}  // namespace tickrec::schedule
