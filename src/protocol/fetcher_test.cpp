#include "protocol/fetcher.hpp"

#include <gmock/gmock.h>

#include <deque>

#include "os/signal.hpp"
#include "protocol/recorder.pb.h"
#include "protocol/rpc.hpp"
#include "sim/universe.hpp"

namespace tickrec::protocol {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

struct Holder {
  Holder(sim::Universe& universe, const std::string& name)
      : process(universe, name), server(process.host(), process.gatekeeper(), name + ":1") {
    server.on<Fetch>(kReaders, [this](Caller, Fetch request) { return fetch(std::move(request)); });
  }

  os::Task<Fetch::Reply> fetch(Fetch request) {
    co_await os::sleep(process.host().loop, delay);
    Fetch::Reply reply;
    for (const Bytes& id : request.ids()) reply.add_objects(objects[ObjectId(id)]);
    served += request.ids_size();
    ++requests;
    co_return reply;
  }

  std::map<ObjectId, Bytes> objects;
  os::Duration delay = 5ms;
  size_t served = 0;
  size_t requests = 0;
  sim::Process process;
  Server server;
};

// Three holders that each have all of 200 objects.
class FetcherTest : public testing::Test {
 protected:
  static constexpr size_t kObjects = 200;

  FetcherTest() {
    for (const char* name : {"a", "b", "c"}) holders_.emplace_back(universe_, name);
    for (size_t i = 0; i < kObjects; ++i) {
      const format::Object object(fmt::format("object {}", i));
      wanted_.push_back({object.id()});
      for (Holder& holder : holders_) holder.objects[object.id()] = object.content();
    }
  }

  std::vector<ObjectId> fetch(os::Duration patience = {}, Role role = Role::kEngineer) {
    sim::Process engineer(universe_, "desk", role);
    Fetcher fetcher(engineer.host(), {"a:1", "b:1", "c:1"});
    const auto take = [&](format::Object object) {
      EXPECT_TRUE(taken_.insert(object.id()).second) << "given twice";
    };
    const os::Time began = universe_.now();
    std::vector<ObjectId> missing = engineer.run(fetcher.fetch(wanted_, take, patience));
    took_ = universe_.now() - began;
    EXPECT_EQ(taken_.size() + missing.size(), kObjects);
    return missing;
  }

  sim::Universe universe_;
  std::deque<Holder> holders_;
  std::vector<Wanted> wanted_;
  std::set<ObjectId> taken_;
  os::Duration took_{};  // Of simulated time.
};

TEST_F(FetcherTest, AllHoldersShareTheWorkAndNothingIsFetchedTwice) {
  wanted_.push_back(wanted_[0]);
  EXPECT_THAT(fetch(), IsEmpty());
  for (const Holder& holder : holders_) EXPECT_GT(holder.served, kObjects / 5);
  EXPECT_EQ(holders_[0].served + holders_[1].served + holders_[2].served, kObjects);
}

TEST_F(FetcherTest, NeitherASlowHolderNorASilentOneIsWaitedFor) {
  holders_[0].delay = 5s;
  universe_.wires.isolate("b");
  EXPECT_THAT(fetch(), IsEmpty());
  EXPECT_LT(took_, holders_[0].delay);
}

TEST_F(FetcherTest, AFrozenHolderIsNotWaitedOutForWhatIsOptional) {
  for (Holder& holder : holders_) holder.objects.erase(wanted_[0].id);
  holders_[0].delay = 10min;
  wanted_[0].is_optional = true;
  EXPECT_THAT(fetch(), ElementsAre(wanted_[0].id));
  EXPECT_LT(took_, 2s);
}

TEST_F(FetcherTest, WhatIsOutOfReachIsGivenUpAfterAStallAndToldFromWhatIsGone) {
  sim::Process engineer(universe_, "desk", Role::kEngineer);
  const auto holders_in_doubt = [&] {
    Fetcher fetcher(engineer.host(), {"a:1", "b:1", "c:1"});
    taken_.clear();
    const auto take = [&](const format::Object& object) { taken_.insert(object.id()); };
    return engineer.run(fetcher.fetch_in_reach(wanted_, take, 8s));
  };
  for (Holder& holder : holders_) holder.objects.erase(wanted_[0].id);
  EXPECT_EQ(holders_in_doubt(), 0);

  for (const char* name : {"b", "c"}) universe_.wires.isolate(name);
  const os::Time began = universe_.now();
  EXPECT_EQ(holders_in_doubt(), 2);
  EXPECT_EQ(taken_.size(), kObjects - 1);
  EXPECT_GE(universe_.now() - began, 8s);
  EXPECT_LT(universe_.now() - began, 9s);
}

TEST_F(FetcherTest, AHolderThatLaggedIsLeftOutUntilItIsNeeded) {
  sim::Process engineer(universe_, "desk", Role::kEngineer);
  Fetcher fetcher(engineer.host(), {"a:1", "b:1", "c:1"});
  holders_[0].delay = 200ms;
  engineer.run(fetcher.fetch(wanted_, [](const format::Object&) {}));
  universe_.run_for(1s);
  holders_[0].delay = 0ms;
  holders_[0].served = 0;
  for (size_t i = 0; i < 20; ++i) engineer.run(fetcher.fetch_all({wanted_[i].id}));
  EXPECT_EQ(holders_[0].served, 0);

  for (const char* name : {"b", "c"}) universe_.wires.isolate(name);
  EXPECT_EQ(engineer.run(fetcher.fetch_all({wanted_[0].id})).at(0).content(), "object 0");
}

TEST_F(FetcherTest, ABadOrMissingCopyIsFetchedElsewhere) {
  for (size_t i = 0; i < kObjects; ++i) {
    holders_[i % 3].objects[wanted_[i].id] = "rotten";
    holders_[(i + 1) % 3].objects.erase(wanted_[i].id);
  }
  EXPECT_THAT(fetch(), IsEmpty());
}

TEST_F(FetcherTest, WhatNoHolderHasIntactIsReturned) {
  for (Holder& holder : holders_) holder.objects[wanted_[7].id] = "rotten";
  EXPECT_THAT(fetch(), ElementsAre(wanted_[7].id));
}

TEST_F(FetcherTest, PatienceWaitsForAnObjectOnItsWayAndThenEnds) {
  for (Holder& holder : holders_) {
    holder.objects.erase(wanted_[0].id);
    holder.objects.erase(wanted_[1].id);
  }
  universe_.wires.isolate("a");
  const os::Timer arrival = holders_[2].process.host().loop.after(
      400ms, [&] { holders_[2].objects[wanted_[0].id] = "object 0"; });
  EXPECT_THAT(fetch(1s), ElementsAre(wanted_[1].id));
  EXPECT_LT(took_, 2s);
}

TEST_F(FetcherTest, PatienceLastsWhileLateObjectsKeepArriving) {
  std::vector<os::Timer> arrivals;
  for (int i = 0; i < 8; ++i) {
    const ObjectId id = wanted_[i].id;
    for (Holder& holder : holders_) holder.objects.erase(id);
    arrivals.push_back(holders_[0].process.host().loop.after(
        (i + 1) * 300ms, [this, id, i] { holders_[0].objects[id] = fmt::format("object {}", i); }));
  }
  EXPECT_THAT(fetch(500ms), IsEmpty());
}

TEST_F(FetcherTest, ALullIsSatOutForAsLongAsTheFirstWait) {
  std::vector<os::Timer> arrivals;
  for (int i = 0; i < 2; ++i) {
    const ObjectId id = wanted_[i].id;
    for (Holder& holder : holders_) holder.objects.erase(id);
    arrivals.push_back(holders_[0].process.host().loop.after((i + 1) * 1500ms, [this, id, i] {
      holders_[0].objects[id] = fmt::format("object {}", i);
    }));
  }
  EXPECT_THAT(fetch(2s), IsEmpty());
}

// As a shortcut does: each object reaches one holder, in order, over a second.
TEST_F(FetcherTest, FollowsObjectsThatAreArrivingCloselyAndWithFewRequests) {
  std::vector<os::Timer> arrivals;
  for (Holder& holder : holders_) {
    holder.objects.clear();
    holder.delay = 1ms;
  }
  for (size_t i = 0; i < kObjects; ++i) {
    wanted_[i].bytes = 128 << 10;
    arrivals.push_back(holders_[0].process.host().loop.after(
        static_cast<int>(i + 1) * 5ms,
        [this, i] { holders_[i % 3].objects[wanted_[i].id] = fmt::format("object {}", i); }));
  }
  EXPECT_THAT(fetch(1s), IsEmpty());
  EXPECT_LT(took_, 1050ms);
  for (const Holder& holder : holders_) EXPECT_LT(holder.requests, 700);
}

class FetchingStripes : public FetcherTest {
 protected:
  // Every other object is only on a fourth recorder.
  Holder& stripe(Wanted::Where where) {
    Holder& fourth = holders_.emplace_back(universe_, "d");
    for (size_t place = 0; place < kObjects; place += 2) {
      wanted_[place].holder = "d:1";
      wanted_[place].where = where;
      fourth.objects[wanted_[place].id] = holders_.front().objects.at(wanted_[place].id);
    }
    return fourth;
  }
};

TEST_F(FetchingStripes, AStripeIsAskedForItsOwnAndNobodyElseIs) {
  const Holder& fourth = stripe(Wanted::Where::kOnlyThere);
  EXPECT_THAT(fetch(), IsEmpty());
  EXPECT_EQ(fourth.served, kObjects / 2);
  EXPECT_EQ(holders_[0].served + holders_[1].served + holders_[2].served, kObjects / 2);
}

TEST_F(FetchingStripes, WhatOneLacksIsWaitedForOnlyIfItIsOnItsWay) {
  Holder& fourth = stripe(Wanted::Where::kOnlyThere);
  const auto late = fourth.objects.extract(wanted_.front().id);
  EXPECT_THAT(fetch(3s), ElementsAre(late.key()));
  EXPECT_LT(took_, 1s);

  taken_.clear();
  wanted_.front().where = Wanted::Where::kOnItsWayThere;
  const os::Timer arrival =
      universe_.scheduler.after(2s, [&] { fourth.objects[late.key()] = late.mapped(); });
  EXPECT_THAT(fetch(3s), IsEmpty());
}

TEST_F(FetchingStripes, ASilentOneGetsLittleOfThePatience) {
  stripe(Wanted::Where::kOnlyThere);
  universe_.wires.isolate("d");
  EXPECT_EQ(fetch(10s).size(), kObjects / 2);
  EXPECT_LT(took_, 2s);
}

TEST_F(FetchingStripes, AFrozenOneIsNotWaitedOut) {
  stripe(Wanted::Where::kOnlyThere).delay = 1h;
  EXPECT_EQ(fetch().size(), kObjects / 2);
  EXPECT_LT(took_, 2s);
}

TEST_F(FetcherTest, ItGivesUpWhenEveryHolderIsSilent) {
  for (const char* name : {"a", "b", "c"}) universe_.wires.isolate(name);
  EXPECT_EQ(fetch().size(), kObjects);
}

TEST_F(FetcherTest, ARefusedTokenIsNotTakenForAMissingObject) {
  EXPECT_THROW(fetch({}, Role::kRoom), Error);
}

TEST_F(FetcherTest, CallsAnObjectGoneOnlyIfEveryHolderSaysSo) {
  sim::Process engineer(universe_, "desk", Role::kEngineer);
  Fetcher fetcher(engineer.host(), {"a:1", "b:1", "c:1"});
  const std::vector<ObjectId> ids{wanted_[0].id, wanted_[1].id};
  for (Holder& holder : holders_) holder.objects.erase(ids[0]);
  EXPECT_THAT(engineer.run(fetcher.fetch_what_is_left(ids)), ElementsAre("", "object 1"));

  holders_[0].objects[ids[0]] = "a bad copy";
  EXPECT_THROW(engineer.run(fetcher.fetch_what_is_left(ids)), Error);
  holders_[0].objects.erase(ids[0]);
  universe_.wires.isolate("b");
  EXPECT_THROW(engineer.run(fetcher.fetch_what_is_left(ids)), Error);
}

}  // namespace
}  // namespace tickrec::protocol
