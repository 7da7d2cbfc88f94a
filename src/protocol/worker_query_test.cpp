#include "protocol/worker_query.hpp"

#include <gtest/gtest.h>

#include <map>

#include "protocol/rpc.hpp"
#include "sim/universe.hpp"

namespace tickrec::protocol {
namespace {

using namespace std::chrono_literals;

// Answers with its name.
struct ScriptedWorker {
  ScriptedWorker(sim::Process& process, std::string name, int& queries)
      : loop(process.host().loop),
        name(std::move(name)),
        server(process.host(), process.gatekeeper(), this->name + ":1") {
    server.on<Query>(kAnyone, [this, &queries](const Caller&, const Query&) {
      ++queries;
      return answer();
    });
  }
  os::Task<Query::Reply> answer() {
    if (refusal) fail(*refusal, "no");
    if (std::exchange(drops_one, false)) fail(Cause::kUnavailable, "{}", kQueryDropped);
    co_await os::sleep(loop, kRerunTime);
    Query::Reply reply;
    reply.set_body(name);
    co_return reply;
  }

  static constexpr os::Duration kRerunTime = 20s;
  os::Loop& loop;
  std::string name;
  std::optional<Cause> refusal;
  bool drops_one = false;
  Server server;
};

class WorkerQuery : public testing::Test {
 protected:
  ScriptedWorker& start(const std::string& name) {
    if (std::ranges::count(listed, name + ":1") == 0) listed.push_back(name + ":1");
    sim::Process& process = running.try_emplace(name, universe, name).first->second;
    auto& worker = process.start<ScriptedWorker>(process, name, queries);
    auto& receiver = universe.wires.receivers.at(name + ":1");
    receiver = [this, name, receiver](const sim::Wires::Request& request,
                                      const sim::Wires::Respond& respond) {
      callers[name].push_back(respond);
      receiver(request, respond);
    };
    return worker;
  }
  // TCP tells its callers, which simulated wires do not.
  void kill(const std::string& name) {
    running.erase(name);
    for (const sim::Wires::Respond& respond : std::exchange(callers[name], {}))
      respond(Error(Cause::kUnavailable, "the connection was reset"));
  }
  void begin() { asking.spawn(ask()); }
  os::Task<> ask() { outcome = co_await os::attempt(ask_workers(asker.host(), query, choice)); }
  os::Outcome<Query::Reply>& finish(os::Duration limit) {
    universe.run_until([this] { return outcome.has_value(); }, limit);
    return outcome.value();
  }

  sim::Universe universe;
  int queries = 0;
  std::map<std::string, sim::Process> running;
  std::map<std::string, std::vector<sim::Wires::Respond>> callers;
  std::vector<os::Address> listed;
  Query query;
  WorkerChoice choice{[this] { return listed; }, 2min};
  std::optional<os::Outcome<Query::Reply>> outcome;
  sim::Process asker{universe, "asker"};
  os::Scope asking{asker.host().loop};
};

TEST_F(WorkerQuery, ALongRerunIsLeftToItsWorker) {
  for (const char* name : {"a", "b"}) start(name);
  begin();
  EXPECT_EQ(finish(21s)->body(), "a");
  EXPECT_EQ(queries, 1);
}

TEST_F(WorkerQuery, PassesOverAnyNumberThatAreDownAndOneThatDiesAtWork) {
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) start(name);
  for (const char* name : {"a", "b", "c", "d"}) kill(name);
  begin();
  universe.run_for(15s);
  kill("e");
  EXPECT_EQ(finish(25s)->body(), "f");
}

TEST_F(WorkerQuery, BringsInAnotherForOneThatFreezes) {
  for (const char* name : {"a", "b"}) start(name);
  begin();
  universe.run_for(5s);
  running.at("a").pause();
  EXPECT_EQ(finish(25s)->body(), "b");
}

TEST_F(WorkerQuery, TheOnlyWorkerMayFreezeForAWhileWithoutLosingItsWork) {
  start("a");
  begin();
  universe.run_for(5s);
  running.at("a").pause();
  universe.run_for(3 * kWorkerReturn);
  running.at("a").resume();
  EXPECT_EQ(finish(25s)->body(), "a");
  EXPECT_EQ(queries, 1);
}

TEST_F(WorkerQuery, WaitsForTheOnlyWorkerToRestart) {
  start("a");
  begin();
  universe.run_for(15s);
  kill("a");
  listed.clear();
  universe.run_for(kWorkerReturn / 2);
  start("a");
  EXPECT_EQ(finish(25s)->body(), "a");
}

TEST_F(WorkerQuery, GivesUpIfNoneComesBack) {
  start("a");
  kill("a");
  begin();
  EXPECT_EQ(finish(kWorkerReturn + 4s).error().cause(), Cause::kUnavailable);
}

TEST_F(WorkerQuery, ACallerThatCanDoTheWorkItselfWaitsForNoFrozenWorker) {
  start("a");
  choice.waits = false;
  begin();
  universe.run_for(5s);
  running.at("a").pause();
  EXPECT_EQ(finish(5s).error().cause(), Cause::kUnavailable);
}

TEST_F(WorkerQuery, AQueryThatKillsItsWorkersReachesOnlyThree) {
  for (const char* name : {"a", "b", "c", "d"}) start(name);
  begin();
  for (const char* name : {"a", "b", "c"}) {
    universe.run_for(5s);
    kill(name);
  }
  EXPECT_EQ(finish(5s).error().cause(), Cause::kUnavailable);
  EXPECT_EQ(queries, 3);
}

TEST_F(WorkerQuery, WorkersThatAreBusyAreAskedOnceAndOnlyThreeOfThem) {
  for (const char* name : {"a", "b", "c", "d"}) start(name).refusal = Cause::kUnavailable;
  begin();
  EXPECT_EQ(finish(1s).error().cause(), Cause::kUnavailable);
  EXPECT_EQ(queries, 3);
}

TEST_F(WorkerQuery, AWorkerThatTookItsCallerForGoneIsAskedAgain) {
  start("a").drops_one = true;
  begin();
  EXPECT_EQ(finish(25s)->body(), "a");
}

TEST_F(WorkerQuery, ARefusalIsTheAnswer) {
  start("a").refusal = Cause::kRefused;
  start("b");
  begin();
  EXPECT_EQ(finish(1s).error().cause(), Cause::kRefused);
}

TEST_F(WorkerQuery, ABuildIsLookedForOnEveryWorker) {
  for (const char* name : {"a", "b", "c", "d"}) start(name).refusal = Cause::kNotFound;
  start("e");
  (*query.mutable_params())["build"] = "1234";
  begin();
  EXPECT_EQ(finish(21s)->body(), "e");
}

}  // namespace
}  // namespace tickrec::protocol
