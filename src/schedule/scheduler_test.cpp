#include "schedule/scheduler.hpp"

#include <gtest/gtest.h>

#include <map>

#include "protocol/rpc.hpp"
#include "sim/universe.hpp"

namespace tickrec::schedule {
namespace {

using namespace std::chrono_literals;
using namespace protocol;

// Answers with its name.
struct ScriptedWorker {
  ScriptedWorker(sim::Process& process, std::string name, int& queries)
      : loop(process.host().loop),
        name(std::move(name)),
        server(process.host(), process.gatekeeper(), this->name + ":1") {
    server.on<Query>(kAnyone, [this, &queries](const Caller&, const Query& query) {
      ++queries;
      return answer(query);
    });
  }
  // Until then it is like a worker of an earlier release.
  void answer_probes(float spare_cores) {
    load.set_slots(1);
    load.set_plays_segments(true);
    load.set_spare_cores(spare_cores);
    server.on<Probe>(kAnyone, [this](const Caller&, const Probe&) {
      Probe::Reply reply;
      *reply.mutable_load() = load;
      return reply;
    });
  }
  os::Task<Query::Reply> answer(Query query) {
    Query::Reply reply;
    if (query.is_an_offer() && !has_a_free_core(load)) {
      *reply.mutable_too_busy() = load;
      co_return reply;
    }
    if (load.slots() > 0) add_job(load, work_of(query));
    if (refusal) fail(*refusal, "no");
    if (std::exchange(drops_one, false)) fail(Cause::kUnavailable, "{}", kQueryDropped);
    co_await os::sleep(loop, kRerunTime);
    reply.set_body(name);
    co_return reply;
  }

  static constexpr os::Duration kRerunTime = 20s;
  os::Loop& loop;
  std::string name;
  std::optional<Cause> refusal;
  bool drops_one = false;
  WorkerLoad load;
  Server server;
};

class WorkerQuery : public testing::Test {
 protected:
  ScriptedWorker& start(const std::string& name) {
    if (std::ranges::count(listed, name, &WorkerLoad::machine) == 0) {
      listed.emplace_back().set_address(name + ":1");
      listed.back().set_machine(name);
    }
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
  os::Task<> ask() { outcome = co_await os::attempt(scheduler.ask(query, choice)); }
  os::Outcome<Scheduler::Answer>& finish(os::Duration limit) {
    universe.run_until([this] { return outcome.has_value(); }, limit);
    return outcome.value();
  }

  sim::Universe universe;
  int queries = 0;
  std::map<std::string, sim::Process> running;
  std::map<std::string, std::vector<sim::Wires::Respond>> callers;
  std::vector<WorkerLoad> listed;
  Query query;
  WorkerChoice choice{[this] { return listed; }, 2min};
  std::optional<os::Outcome<Scheduler::Answer>> outcome;
  sim::Process asker{universe, "asker"};
  Scheduler scheduler{asker.host()};
  os::Scope asking{asker.host().loop};
};

TEST_F(WorkerQuery, ALongRerunIsLeftToItsWorker) {
  for (const char* name : {"a", "b"}) start(name);
  begin();
  EXPECT_EQ(finish(21s)->reply.body(), "a");
  EXPECT_EQ(queries, 1);
}

TEST_F(WorkerQuery, PassesOverAnyNumberThatAreDownAndOneThatDiesAtWork) {
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) start(name);
  for (const char* name : {"a", "b", "c", "d"}) kill(name);
  begin();
  universe.run_for(15s);
  kill("e");
  EXPECT_EQ(finish(25s)->reply.body(), "f");
}

TEST_F(WorkerQuery, BringsInAnotherForOneThatFreezes) {
  for (const char* name : {"a", "b"}) start(name);
  begin();
  universe.run_for(5s);
  running.at("a").pause();
  EXPECT_EQ(finish(25s)->reply.body(), "b");
}

TEST_F(WorkerQuery, TheOnlyWorkerMayFreezeForAWhileWithoutLosingItsWork) {
  start("a");
  begin();
  universe.run_for(5s);
  running.at("a").pause();
  universe.run_for(3 * kWorkerReturn);
  running.at("a").resume();
  EXPECT_EQ(finish(25s)->reply.body(), "a");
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
  EXPECT_EQ(finish(25s)->reply.body(), "a");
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
  EXPECT_EQ(finish(25s)->reply.body(), "a");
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
  EXPECT_EQ(finish(21s)->reply.body(), "e");
}

TEST_F(WorkerQuery, GoesWhereItWillFinishFirstAndNotToTheShortestQueue) {
  start("crowded").answer_probes(0.2F);
  ScriptedWorker& quick = start("quick");
  quick.answer_probes(1);
  add_job(quick.load, 1s);
  begin();
  EXPECT_EQ(finish(21s)->reply.body(), "quick");
}

TEST_F(WorkerQuery, DoesNotHalveAnothersSpeedToGainALittle) {
  ScriptedWorker& taken = start("taken");
  taken.answer_probes(1);
  taken.load.set_slots(2);
  add_job(taken.load, 1min);
  start("crowded").answer_probes(0.45F);
  begin();
  EXPECT_EQ(finish(21s)->reply.body(), "crowded");
}

TEST_F(WorkerQuery, JoinsNoQueueOfWorkersThatOthersHaveFilledSinceTheProbe) {
  const auto probed = [&](const std::string& name, float spare_cores) -> WorkerLoad& {
    ScriptedWorker& worker = start(name);
    worker.answer_probes(spare_cores);
    choice.probed.emplace_back(worker.load).set_address(name + ":1");
    return worker.load;
  };
  for (int filled = 0; filled < 11; ++filled) add_job(probed(std::to_string(filled), 1), 1min);
  probed("crowded", 0.45F);
  begin();
  EXPECT_EQ(finish(21s)->reply.body(), "crowded");
  EXPECT_EQ(queries, 2);
}

TEST_F(WorkerQuery, AFrozenWorkerDoesNotHoldUpTheChoice) {
  for (const char* name : {"a", "b"}) start(name).answer_probes(1);
  running.at("a").pause();
  begin();
  EXPECT_EQ(finish(ScriptedWorker::kRerunTime + 400ms)->reply.body(), "b");
}

TEST_F(WorkerQuery, AnAvoidedMachineIsUsedOnlyIfNoOtherResponds) {
  start("holder").answer_probes(1);
  start("other").answer_probes(0.2F);
  choice.avoided_machines = {"holder"};
  begin();
  EXPECT_EQ(finish(21s)->reply.body(), "other");
  kill("other");
  outcome.reset();
  begin();
  EXPECT_EQ(finish(25s)->reply.body(), "holder");
}

class Burst : public WorkerQuery {
 protected:
  Burst() {
    for (const char* name : {"a", "b", "c", "d"})
      workers.emplace_back(&start(name))->answer_probes(1);
  }
  static os::Task<> ask_about(Scheduler& through, std::string mark, WorkerChoice among) {
    Query about;
    about.set_mark(mark);
    co_await through.ask(about, among);
  }
  std::multiset<unsigned> jobs_taken() {
    universe.run_for(2s);
    std::multiset<unsigned> jobs;
    for (const ScriptedWorker* worker : workers) jobs.insert(worker->load.jobs_ahead());
    asking.cancel();
    return jobs;
  }

  std::vector<ScriptedWorker*> workers;
};

TEST_F(Burst, OfOneCallerIsSpreadEvenly) {
  for (int mark = 0; mark < 40; ++mark)
    asking.spawn(ask_about(scheduler, std::to_string(mark), choice));
  EXPECT_LE(*jobs_taken().rbegin(), 11);
}

TEST_F(Burst, OfCallersWhoAllSawTheSameIdleWorkerIsSpreadToo) {
  std::list<Scheduler> callers;
  for (int mark = 0; mark < 4; ++mark)
    asking.spawn(ask_about(callers.emplace_back(asker.host()), std::to_string(mark), choice));
  EXPECT_EQ(jobs_taken(), (std::multiset<unsigned>{1, 1, 1, 1}));
}

TEST_F(Burst, OfEqualQueriesGoesToOneWorkerToBeMerged) {
  for (int caller = 0; caller < 40; ++caller) asking.spawn(ask_about(scheduler, "same", choice));
  EXPECT_EQ(jobs_taken(), (std::multiset<unsigned>{0, 0, 0, 40}));
}

}  // namespace
}  // namespace tickrec::schedule
