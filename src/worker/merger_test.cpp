#include "worker/merger.hpp"

#include <gmock/gmock.h>

#include "sim/universe.hpp"

namespace tickrec::worker {
namespace {

using namespace std::chrono_literals;
using testing::UnorderedElementsAre;

struct MergerTest : testing::Test {
  os::Task<Merger::Reply> play() {
    Merger::Reply reply;
    reply.set_body(std::to_string(++begun));
    co_await os::sleep(process.host().loop, 1min);
    ++finished;
    co_return reply;
  }
  os::Task<> await_answer(Bytes digest, Merger::Asker asker) {
    const Merger::Work work = [this](Wait&) { return play(); };
    auto reply = co_await os::attempt(merger.answer(digest, asker, work));
    answers.push_back(reply ? reply->body() : "dropped");
  }
  void ask(const Bytes& digest, Merger::Asker asker = {}) {
    tasks.spawn(await_answer(digest, asker));
    universe.run_for(1s);
  }

  sim::Universe universe;
  sim::Process process{universe, "worker"};
  int begun = 0;
  int finished = 0;
  std::vector<std::string> answers;
  Merger merger{process.host().loop};
  os::Scope tasks{process.host().loop};
};

TEST_F(MergerTest, OnlyEqualQueriesThatOverlapShareAPlay) {
  for (const char* digest : {"a", "a", "b", "", ""}) ask(digest);
  universe.run_for(2min);
  ask("a");
  universe.run_for(2min);
  EXPECT_THAT(answers, UnorderedElementsAre("1", "1", "2", "3", "4", "5"));
}

TEST_F(MergerTest, APlayOutlastsItsFirstCallerAndEndsWithItsLast) {
  ask("shared", {.query = 1});
  ask("shared");
  ask("forsaken", {.query = 2});
  universe.run_for(2min);
  EXPECT_THAT(answers, UnorderedElementsAre("dropped", "1", "dropped"));
  EXPECT_EQ(finished, 1);
}

}  // namespace
}  // namespace tickrec::worker
