#include "protocol/press_lock.hpp"
#include "recorder/store/listing.hpp"
#include "simulation/fake_worker.hpp"
#include "uplink/test_rig.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;
using format::Piece;
using simulation::FakeRoom;
using simulation::FakeWorker;
using Recipe = FakeRoom::Recipe;

constexpr size_t kBaseBytes = 2'000'000;
constexpr size_t kFewBytes = 100'000;

// Three recorders, each with a worker unless `workers` says less.
class YoungRoom : public TestRig {
 public:
  explicit YoungRoom(Recipe recipe = Recipe::kRepeats, int worker_count = 3)
      : TestRig(1, kBaseBytes, recipe) {
    universe.wires.on_request = [this](const sim::Wires::Request& request) {
      if (request.from == "room") bytes_sent += request.payload.size();
    };
    while (options.recorders.size() < 3) add_machine(std::ssize(workers) < worker_count);
    universe.run_for(3s);
  }

  void add_machine(bool has_worker) {
    const os::Address address = fmt::format("r{}:1", options.recorders.size());
    options.recorders.push_back(address);
    start_recorder(address);
    if (!has_worker) return;
    sim::Process& process = worker_processes.emplace_back(universe, machine_of(address));
    workers.push_back(&process.start<FakeWorker>(process, machine_of(address), std::vector{address},
                                                 std::bind_front(&YoungRoom::room_of, this)));
  }

  void let_other_rooms_end_young() {
    sim::Process other(universe, "other", protocol::Role::kRoom);
    for (int count = 0; count < 3; ++count) {
      protocol::Store request;
      format::SessionInfo& session = *request.mutable_session();
      session.set_id(protocol::new_session_id("other", universe.random()).bytes());
      session.set_create_us(1);
      session.set_world_bytes(4096);
      request.set_ended(true);
      for (const os::Address& to : options.recorders)
        other.run(protocol::call(other.host(), to, request, 1s));
    }
  }

  const FakeRoom& room_of(const SessionId& id) const {
    return others.contains(id) ? others.at(id) : room;
  }

  // Plays another room, with a world of its own, from its start to its end.
  SessionId play_another() {
    const SessionId id = protocol::new_session_id("other", universe.random());
    const FakeRoom::Traits traits{.checkpoint_bytes = kBaseBytes, .recipe = Recipe::kRepeats};
    FakeRoom& other = others.try_emplace(id, universe.scheduler, id, "map", traits).first->second;
    sim::Process process(universe, "other", protocol::Role::kRoom);
    os::Host& host = process.host();
    const auto spool = host.disk.open(id.hex(), os::Disk::IfMissing::kCreate);
    const auto& feed =
        process.start<std::shared_ptr<shared_memory::RoomFeed>>(other.open_feed(host.loop));
    auto& own = process.start<Uplink>(host, options, *feed, spool, FakeRoom::build);
    universe.run_for(2s);
    other.end(shared_memory::RoomState::Phase::kExited);
    EXPECT_TRUE(process.run(own.finished()));
    return id;
  }

  size_t keys_made() const {
    size_t count = 0;
    for (const FakeWorker* worker : workers) count += worker->keys_made;
    return count;
  }

  uint64_t unsent_bytes() {
    uint64_t bytes = 0;
    for (const auto& [name, file] : universe.storage("room").names) {
      if (name.parent_path() == "unsent")
        bytes += file->cached.pages.size() * sim::Content::kPageBytes;
    }
    return bytes;
  }

  // From one recorder alone.
  uint64_t steps_to_rerun(const os::Address& recorder) {
    const std::vector<Piece> pieces = pieces_on({recorder});
    Step last;
    for (const Piece& piece : pieces) {
      if (piece.kind() == Piece::LOG) last = std::max(last, Step(piece.steps().last()));
    }
    const format::WindowPlan plan = format::plan_window(pieces, {Step(), last});
    if (!plan.whole()) return 0;
    EXPECT_EQ(ObjectId(plan.checkpoint().objects(0)), room.checkpoint(Step()).front().id());
    expect_rerun(pieces, {Step(), last}, {recorder});
    return last.number() + 1;
  }

  // What it would tell gateways after a restart, which this then is.
  bool lists_steps(const os::Address& address) {
    recorders.erase(address);
    std::optional<protocol::SessionEntry> entry;
    {
      sim::Process process(universe, machine_of(address));
      auto& store = process.start<recorder::Store>(process.host(), recorder_options.data,
                                                   recorder_options.budget_bytes, 0.5, 1h);
      process.run(store.open());
      entry = describe(store, room.start().session);
    }
    start_recorder(address);
    return entry && !entry->kept().empty();
  }

  std::map<SessionId, FakeRoom> others;
  std::deque<sim::Process> worker_processes;
  std::vector<FakeWorker*> workers;
  size_t bytes_sent = 0;
};

TEST(FirstBase, IsMadeAtOnceWhereRoomsLiveLong) {
  YoungRoom rig;
  rig.start_uplink();
  rig.play(2s);
  EXPECT_EQ(rig.keys_made(), 3 * (rig.room.checkpoint(Step()).size() - 1));
  EXPECT_LT(rig.bytes_sent, kFewBytes);
  rig.worker_processes.clear();
  for (const os::Address& recorder : rig.options.recorders)
    EXPECT_GT(rig.steps_to_rerun(recorder), 0);
}

TEST(FirstBase, IsMadeForAPressAndThenNeedsNoWorker) {
  YoungRoom rig;
  rig.let_other_rooms_end_young();
  rig.start_uplink();
  rig.play(3s);
  EXPECT_EQ(rig.keys_made(), 0);
  const MarkId mark = rig.press();
  rig.answer_to(mark);
  EXPECT_LT(rig.bytes_sent, kFewBytes);
  rig.kill_uplink();
  rig.worker_processes.clear();
  for (const os::Address& recorder : rig.options.recorders) {
    rig.recorders.erase(recorder);
    rig.universe.storage(TestRig::machine_of(recorder)).lose_power(rig.universe.random());
    rig.start_recorder(recorder);
  }
  rig.universe.run_for(1s);
  rig.expect_saved(mark);
}

TEST(FirstBase, IsSentForAPressWithoutALongWaitIfAHolderCannotMakeIt) {
  const std::map<std::string, std::function<void(YoungRoom&)>> faults{
      {"dead", [](YoungRoom& rig) { rig.worker_processes.pop_back(); }},
      {"frozen", [](YoungRoom& rig) { rig.worker_processes.back().pause(); }},
      {"slow", [](YoungRoom& rig) { rig.workers.back()->time_for_call = 5s; }},
      {"lying", [](YoungRoom& rig) { rig.workers.back()->lies = true; }}};
  for (const auto& [name, fault] : faults) {
    SCOPED_TRACE(name);
    YoungRoom rig;
    rig.let_other_rooms_end_young();
    rig.start_uplink();
    rig.play(3s);
    fault(rig);
    const MarkId mark = rig.press();
    rig.answer_to(mark, 400ms);
    EXPECT_GT(rig.bytes_sent, kBaseBytes);
    rig.expect_saved(mark);
  }
}

TEST(FirstBase, IsMadeByAFourthIfOneHolderIsFarBehind) {
  YoungRoom rig;
  rig.add_machine(true);
  rig.universe.run_for(3s);
  rig.let_other_rooms_end_young();
  std::set<os::Address> streamed_to;
  rig.universe.wires.on_request = [&](const sim::Wires::Request& call) {
    if (protocol::request_in<protocol::Store>(call.payload)) streamed_to.insert(call.to);
  };
  rig.start_uplink();
  rig.play(3s);
  ASSERT_EQ(streamed_to.size(), 3);
  const os::Address slow = *streamed_to.begin();
  rig.universe.wires.costs[TestRig::machine_of(slow)].answer = 250ms;
  const MarkId mark = rig.press();
  EXPECT_THAT(rig.answer_to(mark, 400ms).holders, testing::Not(testing::Contains(slow)));
  rig.expect_saved(mark);
}

TEST(FirstBase, OthersPauseWhileAWorkerGetsReadyForAPress) {
  YoungRoom rig;
  sim::Process other(rig.universe, "other", protocol::Role::kRoom);
  protocol::Store store;
  format::SessionInfo& session = *store.mutable_session();
  session.set_id(protocol::new_session_id("other", rig.universe.random()).bytes());
  session.set_create_us(25'000);
  session.set_world_bytes(40'000'000);
  *store.add_pieces() = format::pack(Piece::BASE, {}, {format::Object("unsent")}).piece;
  const auto is_paused = [&] {
    return other.run(protocol::call(other.host(), "r0:1", store, 1s)).pause_ms() > 0;
  };
  protocol::Remake warning;
  *warning.mutable_session() = session;
  warning.set_is_awaited(true);
  warning.set_gets_ready(true);
  other.run(protocol::call(other.host(), "r0:1", warning, 1s));
  rig.universe.run_for(500ms);
  EXPECT_TRUE(is_paused());
  rig.universe.run_for(500ms);
  EXPECT_FALSE(is_paused());
}

TEST(FirstBase, IsNotMadeInIdleTimeWhileAPressHasTheMachineButIsNotSentForThat) {
  YoungRoom rig;
  rig.recorder_options.uplinks_cache = "/cache";
  rig.start_recorder("r0:1");
  rig.universe.run_for(3s);
  sim::Process pressed(rig.universe, TestRig::machine_of("r0:1"));
  protocol::PressLock lock(pressed.host().disk, "/cache");
  ASSERT_TRUE(lock.take());
  rig.start_uplink();
  rig.play(5s);
  EXPECT_EQ(rig.workers.front()->keys_made, 0);
  EXPECT_GT(rig.workers.back()->keys_made, 0);
  rig.play(10s);
  EXPECT_EQ(rig.workers.front()->keys_made, rig.workers.back()->keys_made);
  EXPECT_LT(rig.bytes_sent, 2 * kFewBytes);
}

TEST(FirstBase, RaisesItsRecorderOnlyForAPress) {
  YoungRoom rig;
  int requests = 0;
  rig.recorder_options.on_press = [&] { ++requests; };
  rig.start_recorder("r0:1");
  rig.universe.run_for(3s);
  rig.start_uplink();
  rig.play(3s);
  EXPECT_GT(rig.workers.front()->keys_made, 0);
  EXPECT_EQ(requests, 0);
  rig.answer_to(rig.press());
  EXPECT_GT(requests, 0);
  rig.recorders.clear();
}

TEST(FirstBase, IsSentOnlyToAHolderWithNoWorker) {
  YoungRoom rig(Recipe::kRepeats, 2);
  rig.start_uplink();
  rig.play(100ms);
  const MarkId mark = rig.press();
  rig.answer_to(mark);
  rig.expect_saved(mark);
  EXPECT_THAT(rig.bytes_sent, testing::AllOf(testing::Gt(kBaseBytes), testing::Lt(2 * kBaseBytes)));
}

TEST(FirstBase, IsMadeByAHolderThatReplacesAnother) {
  YoungRoom rig;
  rig.add_machine(true);
  rig.universe.run_for(3s);
  rig.start_uplink();
  rig.play(25s);
  const MarkId first = rig.press();
  rig.recorders.erase(rig.answer_to(first).holders.front());
  const MarkId second = rig.press();
  rig.answer_to(second);
  rig.expect_saved(second);
  EXPECT_LT(rig.bytes_sent, kBaseBytes / 4);
}

TEST(FirstBase, IsSentToAPresssReplacementIfOneCopyIsQuickerThanMakingIt) {
  YoungRoom rig;
  rig.options.time_per_sent_byte = 17ns;
  rig.add_machine(true);
  rig.universe.run_for(3s);
  rig.start_uplink();
  rig.play(25s);
  ASSERT_LT(rig.bytes_sent, kBaseBytes / 4);
  rig.recorders.erase(rig.answer_to(rig.press()).holders.front());
  const MarkId mark = rig.press();
  rig.answer_to(mark);
  rig.expect_saved(mark);
  EXPECT_GT(rig.bytes_sent, kBaseBytes / 2);
}

TEST(FirstBase, OfAnUnmarkedShortRoomIsMadeOnlyForAReader) {
  YoungRoom rig;
  rig.let_other_rooms_end_young();
  rig.start_uplink();
  rig.universe.run_for(1200ms);  // Its streams catch up before they have any log.
  rig.play(5s);
  EXPECT_TRUE(rig.end());
  EXPECT_LT(rig.bytes_sent, kFewBytes);
  EXPECT_EQ(rig.keys_made(), 0);
  EXPECT_EQ(rig.room.checkpoints_packed, 0);
  for (const FakeWorker* worker : rig.workers) EXPECT_EQ(worker->worlds_hashed, 1);
  for (const os::Address& recorder : rig.options.recorders) {
    rig.recorders.erase(recorder);
    rig.universe.storage(TestRig::machine_of(recorder)).lose_power(rig.universe.random());
    rig.start_recorder(recorder);
  }
  rig.universe.run_for(3s);
  for (const os::Address& recorder : rig.options.recorders)
    EXPECT_EQ(rig.steps_to_rerun(recorder), rig.room.step().number() + 1);
}

// Its first recorder has ten sessions as recipes, and room for the bases of about four.
struct SmallRecorder : YoungRoom {
  SmallRecorder() {
    recorder_options.budget_bytes = 6 * kBaseBytes;
    restart();
    let_other_rooms_end_young();
    for (SessionId& id : sessions) id = play_another();
    EXPECT_EQ(keys_made(), 0);
  }
  void restart() {
    start_recorder("r0:1");
    universe.run_for(3s);
  }
  // Throws if the session has gone.
  Piece list_base(const SessionId& id) {
    const StepRange steps{Step(), Step(4)};
    protocol::ListPieces request;
    request.set_session(id.bytes());
    *request.mutable_steps() = format::to_steps(steps);
    const auto listed = reader.run(protocol::call(reader.host(), "r0:1", request, 10s));
    const format::WindowPlan plan =
        format::plan_window({listed.pieces().begin(), listed.pieces().end()}, steps);
    if (!plan.whole()) fail(Cause::kNotFound, "session {} has gone", id);
    return plan.checkpoint();
  }

  std::array<SessionId, 10> sessions;
  sim::Process reader{universe, "reader", protocol::Role::kEngineer};
};

TEST(FirstBase, ThatIsMadeForAReaderGivesWayToHistory) {
  SmallRecorder rig;
  for (int round = 0; round < 3; ++round) {
    for (const SessionId& id : rig.sessions) {
      const Piece base = rig.list_base(id);
      rig.universe.run_for(1s);
      EXPECT_EQ(rig.fetch(base, {"r0:1"}).front().id(),
                rig.room_of(id).checkpoint(Step()).front().id());
    }
    rig.restart();
  }
}

// Open: journal/bugs/reading-recipes-evicts-them.md.
TEST(FirstBase, DISABLED_ThatIsMadeForAReaderCanBeFetchedAfterManyOthers) {
  SmallRecorder rig;
  std::vector<Piece> bases;
  bases.reserve(rig.sessions.size());
  for (const SessionId& id : rig.sessions) bases.push_back(rig.list_base(id));
  EXPECT_NO_THROW(rig.fetch(bases.front(), {"r0:1"}));
}

TEST(FirstBase, IsNeverListedFromAWorkersWrongBytes) {
  YoungRoom rig;
  rig.let_other_rooms_end_young();
  rig.start_uplink();
  rig.play(5s);
  EXPECT_TRUE(rig.end());
  rig.workers.front()->lies = true;
  EXPECT_THAT(rig.pieces_on({"r0:1"}), testing::IsEmpty()) << "it must not answer at all";
  rig.workers.front()->lies = false;
  EXPECT_GT(rig.steps_to_rerun("r0:1"), 0);
}

// Its room's machine was lost while the first trial was under way.
struct UntriedRecipe : YoungRoom {
  explicit UntriedRecipe(Recipe recipe) : YoungRoom(recipe) {
    let_other_rooms_end_young();
    for (FakeWorker* worker : workers) worker->time_for_call = 1h;
    start_uplink();
    play(3s);
    kill_uplink();
    for (FakeWorker* worker : workers) worker->time_for_call = {};
    start_recorder("r0:1");
    universe.run_for(3s);
  }
};

TEST(FirstBase, ARecipeThatNeverWorkedIsGivenUpOnceAReaderHasTriedIt) {
  UntriedRecipe rig(Recipe::kDiffers);
  sim::Process reader(rig.universe, "reader", protocol::Role::kEngineer);
  protocol::ListPieces request;
  request.set_session(rig.room.start().session.bytes());
  *request.mutable_steps() = format::to_steps({Step(), Step(4)});
  EXPECT_NO_THROW(reader.run(protocol::call(reader.host(), "r0:1", request, 10s)));
  EXPECT_EQ(rig.steps_to_rerun("r0:1"), 0);
}

TEST(FirstBase, StepsAreListedOnlyOnceTheirRecipeHasWorked) {
  for (const Recipe recipe : {Recipe::kRepeats, Recipe::kDiffers}) {
    UntriedRecipe rig(recipe);
    EXPECT_FALSE(rig.lists_steps("r0:1"));
    rig.universe.run_for(20s);
    EXPECT_EQ(rig.lists_steps("r0:1"), recipe == Recipe::kRepeats);
  }
}

TEST(FirstBase, EveryRecorderIsToldThatTheRecipeHasWorked) {
  YoungRoom rig;
  rig.let_other_rooms_end_young();
  rig.play_another();  // So that its build has worked everywhere.
  rig.start_uplink();
  rig.play(300ms);
  EXPECT_TRUE(rig.end());
  for (const os::Address& recorder : rig.options.recorders) EXPECT_TRUE(rig.lists_steps(recorder));
}

TEST(FirstBase, IsNotPackedForRecordersThatAreOnlySlow) {
  YoungRoom rig;
  rig.let_other_rooms_end_young();
  rig.universe.wires.usual_delay = 400ms;
  for (FakeWorker* worker : rig.workers) worker->time_for_call = 3s;
  rig.start_uplink();
  rig.play(5s);
  EXPECT_TRUE(rig.end());
  EXPECT_EQ(rig.room.checkpoints_packed, 0);
  EXPECT_LT(rig.bytes_sent, kFewBytes);
}

// They answer pings, but take seconds over all else.
TEST(FirstBase, IsNotPackedForRecordersThatAreLate) {
  YoungRoom rig;
  rig.play_another();  // So that they have the build.
  rig.let_other_rooms_end_young();
  std::vector<os::Timer> delays;
  for (const os::Address& address : rig.options.recorders) {
    sim::Wires::Receiver& receiver = rig.universe.wires.receivers.at(address);
    receiver = [&, receive = receiver](const auto& call, const sim::Wires::Respond& respond) {
      if (!protocol::request_in<protocol::Store>(call.payload)) return receive(call, respond);
      delays.push_back(rig.universe.scheduler.after(3500ms, [=] { receive(call, respond); }));
    };
  }
  rig.bytes_sent = 0;
  rig.start_uplink();
  rig.play(4s);
  EXPECT_TRUE(rig.end());
  EXPECT_EQ(rig.room.checkpoints_packed, 0);
  EXPECT_LT(rig.bytes_sent, kFewBytes);
}

TEST(FirstBase, ThatIsPackedStaysOffTheDiskDuringTheTrial) {
  YoungRoom rig;
  rig.options.unsent = "unsent";
  for (FakeWorker* worker : rig.workers) worker->time_for_call = 9s;
  rig.start_uplink();
  rig.play(2s);
  ASSERT_GT(rig.room.checkpoints_packed, 0);
  rig.room.end(shared_memory::RoomState::Phase::kExited);
  rig.universe.run_for(6s);
  EXPECT_EQ(rig.unsent_bytes(), 0);
  for (auto& [address, process] : rig.recorders) process.pause();
  rig.universe.run_for(40s);
  EXPECT_GT(rig.unsent_bytes(), kBaseBytes);
}

TEST(FirstBase, GoesToTheDiskIfItsUplinkIsStoppedDuringTheTrial) {
  YoungRoom rig;
  rig.options.unsent = "unsent";
  rig.let_other_rooms_end_young();
  for (FakeWorker* worker : rig.workers) worker->time_for_call = 1h;
  rig.start_uplink();
  rig.play(2s);
  rig.room.end(shared_memory::RoomState::Phase::kExited);
  rig.universe.run_for(1s);
  ASSERT_EQ(rig.room.checkpoints_packed, 0);
  rig.uplink_process().run(rig.uplink->keep_unsent());
  EXPECT_GT(rig.unsent_bytes(), kBaseBytes);
}

TEST(FirstBase, IsNotSentForARoomThatEndsWhileItsKeysWaitForIdleTime) {
  YoungRoom rig;
  for (FakeWorker* worker : rig.workers) worker->time_for_call = 3s;
  rig.start_uplink();
  rig.play(2s);
  EXPECT_TRUE(rig.end());
  EXPECT_LT(rig.bytes_sent, kFewBytes);
  for (FakeWorker* worker : rig.workers) worker->time_for_call = {};
  for (const os::Address& recorder : rig.options.recorders)
    EXPECT_EQ(rig.steps_to_rerun(recorder), rig.room.step().number() + 1);
}

TEST(FirstBase, WaitsForBusyRecordersToTryItsRecipeAndIsSentOnlyIfThatFails) {
  for (const Recipe recipe : {Recipe::kRepeats, Recipe::kDiffers}) {
    YoungRoom rig(recipe);
    rig.let_other_rooms_end_young();
    const SessionId other = rig.play_another();
    for (FakeWorker* worker : rig.workers) worker->time_for_call = 9s;
    sim::Process reader(rig.universe, "reader", protocol::Role::kEngineer);
    os::Group<os::Address, protocol::ListPieces::Reply> reads(reader.host().loop);
    protocol::ListPieces request;
    request.set_session(other.bytes());
    for (const os::Address& to : rig.options.recorders)
      reads.add(to, protocol::call(reader.host(), to, request, 1min));
    rig.start_uplink();
    rig.play(3s);
    EXPECT_TRUE(rig.end());
    EXPECT_EQ(rig.room.checkpoints_packed > 0, recipe == Recipe::kDiffers);

    for (FakeWorker* worker : rig.workers) worker->time_for_call = {};
    rig.universe.run_for(30s);
    for (const os::Address& recorder : rig.options.recorders) {
      EXPECT_EQ(rig.steps_to_rerun(recorder), rig.room.step().number() + 1);
      EXPECT_TRUE(rig.lists_steps(recorder));
    }
  }
}

TEST(FirstBase, IsSentIfTheRecorderThatTriesItsRecipeFreezes) {
  YoungRoom rig(Recipe::kDiffers);
  rig.let_other_rooms_end_young();
  for (FakeWorker* worker : rig.workers) worker->time_for_call = 9s;
  rig.start_uplink();
  rig.play(2s);
  rig.room.end(shared_memory::RoomState::Phase::kExited);
  rig.universe.run_for(3s);
  ASSERT_EQ(rig.room.checkpoints_packed, 0);
  for (auto& [address, process] : rig.recorders) process.pause();
  rig.universe.run_for(40s);
  EXPECT_GT(rig.room.checkpoints_packed, 0);
}

TEST(FirstBase, IsSentBeforeAClosingRoomGivesUpIfEveryWorkerIsFrozen) {
  YoungRoom rig;
  rig.let_other_rooms_end_young();
  for (sim::Process& worker : rig.worker_processes) worker.pause();
  rig.start_uplink();
  rig.play(300ms);
  const os::Time ended = rig.universe.scheduler.now();
  EXPECT_TRUE(rig.end());
  EXPECT_LT(rig.universe.scheduler.now() - ended, 8s);
}

TEST(FirstBase, IsSentAtTheEndUnlessItsRecipeHasWorked) {
  for (const Recipe recipe : {Recipe::kDiffers, Recipe::kRepeats}) {
    YoungRoom rig(recipe);
    rig.let_other_rooms_end_young();
    if (recipe == Recipe::kRepeats) {
      for (sim::Process& worker : rig.worker_processes) worker.pause();
    }
    rig.start_uplink();
    rig.play(300ms);
    EXPECT_TRUE(rig.end());
    rig.worker_processes.clear();
    for (const os::Address& recorder : rig.options.recorders)
      EXPECT_EQ(rig.steps_to_rerun(recorder), rig.room.step().number() + 1);
  }
}

TEST(FirstBase, IsPackedAsSoonAsItsRecordersAreOutOfReach) {
  YoungRoom rig;
  rig.let_other_rooms_end_young();
  rig.start_uplink();
  rig.play(3s);
  EXPECT_FALSE(rig.room.base_confirmed);
  rig.recorders.erase("r0:1");
  rig.play(2s);
  EXPECT_TRUE(rig.room.base_confirmed);
}

TEST(FirstBase, IsPackedAfterAGapSoThatAnotherCanFollow) {
  YoungRoom rig;
  rig.let_other_rooms_end_young();
  rig.start_uplink();
  rig.play(3s);
  rig.room.lose_next_record();
  rig.play(5s);
  EXPECT_TRUE(rig.end());
  rig.expect_rerun(rig.pieces_on({"r0:1"}), {rig.room.step() - 10, rig.room.step()}, {"r0:1"});
  rig.expect_rerun(rig.pieces_on({"r0:1"}), {Step(), Step(20)}, {"r0:1"});
}

TEST(FirstBase, IsMadeOnceItsRoomHasOutlivedTheShortOnes) {
  YoungRoom rig;
  rig.let_other_rooms_end_young();
  for (FakeWorker* worker : rig.workers) worker->time_for_call = 2s;
  rig.start_uplink();
  rig.play(14s);
  EXPECT_LT(rig.bytes_sent, 2 * kFewBytes);
  rig.worker_processes.clear();
  for (const os::Address& recorder : rig.options.recorders)
    EXPECT_GT(rig.steps_to_rerun(recorder), 0);
}

TEST(FirstBase, DoesNotWaitBecauseOfShortRoomsThatAreLongGone) {
  YoungRoom rig;
  rig.let_other_rooms_end_young();
  rig.universe.run_for(6s);
  rig.start_uplink();
  rig.play(2s);
  EXPECT_GT(rig.keys_made(), 0);
}

// With no workers, a room sends its base at once.
TEST(FirstBase, ALostMachineTakesNoMoreHistoryThanIfItWereSent) {
  const auto steps_left = [](Recipe recipe, int workers, bool are_rooms_short, os::Duration age) {
    YoungRoom rig(recipe, workers);
    if (are_rooms_short) rig.let_other_rooms_end_young();
    rig.start_uplink();
    rig.play(age);
    rig.kill_uplink();
    uint64_t fewest = UINT64_MAX;
    for (const os::Address& recorder : rig.options.recorders)
      fewest = std::min(fewest, rig.steps_to_rerun(recorder));
    return fewest;
  };
  for (const os::Duration age : {1500ms, 2500ms, 10'500ms, 20'500ms}) {
    const uint64_t if_sent = steps_left(Recipe::kRepeats, 0, false, age);
    EXPECT_GT(if_sent, 0);
    for (const Recipe recipe : {Recipe::kRepeats, Recipe::kDiffers}) {
      for (const bool are_rooms_short : {false, true})
        EXPECT_GE(steps_left(recipe, 3, are_rooms_short, age), if_sent) << age / 1ms;
    }
  }
}

}  // namespace
}  // namespace tickrec::uplink
