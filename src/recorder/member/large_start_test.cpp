// Rule 37: founding and joining, in a fleet that is too large for all to ask all.
#include "recorder/member/testing.hpp"

namespace tickrec::recorder::testing {
namespace {

constexpr int kMachines = 120;
constexpr int kSeeds = 20;

struct LargeStart : ::testing::Test, Cluster {
  // The first few are the seeds. Their names in the settings start with `prefix`.
  void add_all(const std::string& prefix = "") {
    seeds.clear();
    for (int seed = 0; seed < kSeeds; ++seed) {
      const os::Address address = fmt::format("m{}:7410", seed);
      seeds.push_back(prefix + address);
      if (prefix.empty()) continue;
      universe.wires.receivers[seeds.back()] = [this, address](const auto& call, auto respond) {
        const auto receiver = universe.wires.receivers.find(address);
        if (receiver != universe.wires.receivers.end()) receiver->second(call, respond);
      };
    }
    for (int i = 0; i < kMachines; ++i) add_stopped().options.notes = "/cache";
    universe.wires.on_request = [this](const sim::Wires::Request& call) {
      if (protocol::request_in<ledger::NameWitnesses>(call.payload)) pollers.insert(call.from);
      const auto submit = protocol::request_in<ledger::Submit>(call.payload);
      if (submit && submit->has_change() && call.from.starts_with('m')) joiners.insert(call.from);
    };
  }
  void start_from(int first) {
    for (int i = first; i < kMachines; ++i) machines()[i].start();
  }
  bool all_have_joined() {
    protocol::ReadLedger question;
    question.add_ranges()->set_first(Bytes(ledger::kMemberRows));
    question.mutable_ranges(0)->set_end(ledger::end_of(ledger::kMemberRows));
    auto read = client.run(os::attempt(ledger.read(question)));
    return read && read->rows_size() == kMachines;
  }
  static bool is_seed(const std::string& machine) { return std::stoi(machine.substr(1)) < kSeeds; }
  void empty_all_folders_but(const Machine& survivor) {
    for (Machine& machine : machines()) machine.crash();
    for (Machine& machine : machines()) {
      if (&machine == &survivor) continue;
      std::erase_if(machine.storage.names,
                    [](const auto& name) { return os::Path(name.first).parent_path() == "/data"; });
      machine.start();
    }
  }
  bool confirms_to_a_newcomer() {
    ledger::Client newcomer(client.host(), [this] { return seeds; });
    return static_cast<bool>(client.run(os::attempt(newcomer.read({}, 1min))));
  }

  std::set<std::string> pollers;
  std::set<std::string> joiners;  // Those that called the keepers themselves.
};

TEST_F(LargeStart, OnlySeedsPollFewCallTheLeaderAndNoSeedKeepsItsSeat) {
  add_all();
  start_from(1);
  machines()[0].start();  // Last, so that the fleet is large before there is a ledger.
  ASSERT_TRUE(eventually([&] { return all_have_joined(); }, 20s));
  EXPECT_TRUE(std::ranges::all_of(pollers, is_seed));
  EXPECT_LT(joiners.size(), kMachines / 2);
  universe.run_for(5s);
  ASSERT_TRUE(has_keepers(9));
  for (const protocol::RecorderInfo& seat : ledger.keepers().seats())
    EXPECT_FALSE(is_seed(seat.machine())) << seat.machine();
}

TEST_F(LargeStart, SeedsFoundItThoughTheSettingsKnowThemByOtherNames) {
  add_all("seed-");
  start_from(0);
  EXPECT_TRUE(eventually([&] { return is_confirmed(); }, 10s));
  EXPECT_TRUE(eventually([&] { return all_have_joined(); }, 20s));
  EXPECT_TRUE(std::ranges::all_of(pollers, is_seed));
}

TEST_F(LargeStart, WaitsForASilentSeedAndAsksLittleElseMeanwhile) {
  add_all();
  start_from(1);
  EXPECT_FALSE(confirms_to_a_newcomer());
  size_t questions = 0;
  universe.wires.on_reply = [&](const sim::Wires::Request& call, const Bytes&) {
    questions += protocol::request_in<ledger::FindLedger>(call.payload) ? 1 : 0;
  };
  universe.run_for(30s);
  universe.wires.on_reply = nullptr;
  EXPECT_LE(questions, 31U * kMachines);  // Each recorder asks one link a second.
  machines()[0].start();
  EXPECT_TRUE(eventually([&] { return all_have_joined(); }, 20s));
}

TEST_F(LargeStart, EmptiedSeedsFoundNothingWhileAFormerKeeperIsSilent) {
  add_all();
  start_from(0);
  ASSERT_TRUE(eventually([&] { return all_have_joined(); }));
  held_on(machines().back());
  ASSERT_TRUE(write_row());
  universe.run_for(1min);
  ASSERT_TRUE(has_keepers(9));
  Machine& survivor = keeper(0);
  ASSERT_FALSE(is_seed(survivor.options.machine));
  empty_all_folders_but(survivor);
  EXPECT_FALSE(confirms_to_a_newcomer());
  survivor.start();
  universe.run_for(20s);
  rebuild(survivor);
  expect_all_rows();
}

TEST_F(LargeStart, AllJoinThoughTheLeaderKnowsNoBatches) {
  add_all();
  start_from(0);
  size_t batches = 0;
  for (Machine& machine : machines()) {
    sim::Wires::Receiver& receiver = universe.wires.receivers.at(machine.address());
    receiver = [&batches, receive = receiver](sim::Wires::Request call, auto respond) {
      auto submit = protocol::request_in<ledger::Submit>(call.payload);
      if (ledger::Change change;
          submit && change.ParseFromString(submit->change()) && change.has_joins()) {
        ++batches;
        submit->set_change("");
        call.payload = protocol::detail::encode_request(*submit);
      }
      receive(call, respond);
    };
  }
  EXPECT_TRUE(eventually([&] { return all_have_joined(); }, 20s));
  EXPECT_GT(batches, 0U);
}

struct Rounds : ::testing::Test, Cluster {
  Rounds() {
    start(9);
    universe.run_for(5s);
    universe.wires.on_request = [this](const sim::Wires::Request& call) {
      canvasses += protocol::request_in<ledger::Canvass>(call.payload) ? 1 : 0;
    };
  }
  os::Task<> keep_reading() {
    for (;; ++reads) co_await ledger.read({});
  }
  void read_for_ten_seconds(int readers) {
    os::Scope tasks(client.host().loop);
    for (; readers > 0; --readers) tasks.spawn(keep_reading());
    universe.run_for(10s);
  }

  size_t canvasses = 0;
  size_t reads = 0;
};

TEST_F(Rounds, AreSharedByACrowd) {
  read_for_ten_seconds(50);
  EXPECT_LT(canvasses, 2'000U);
  EXPECT_GT(reads, 4'000U);
}

TEST_F(Rounds, NeverKeepALoneCallerWaiting) {
  read_for_ten_seconds(1);
  EXPECT_GT(reads, 2'000U);
}

}  // namespace
}  // namespace tickrec::recorder::testing
