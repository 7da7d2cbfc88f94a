#include "sdk/shared_memory/shared_feed.hpp"

#include <gmock/gmock.h>
#include <poll.h>

#include <future>

#include "format/checkpoint.hpp"
#include "os/real_host.hpp"
#include "sdk/capture/capture.hpp"
#include "sdk/capture/scratch_world.hpp"
#include "sdk/capture/test_writer.hpp"
#include "sdk/shared_memory/room_end.hpp"

namespace tickrec::shared_memory {
namespace {

using namespace std::chrono_literals;
using Phase = RoomState::Phase;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

bool readable(int fd) {
  pollfd wanted{.fd = fd, .events = POLLIN};
  return poll(&wanted, 1, 0) == 1;
}

Press press_of(uint64_t number) {
  Bytes id;
  ByteWriter(id).fixed((number + 1) * 0x9e3779b97f4a7c15);
  return {.mark = MarkId(id + "id"), .number = number, .note = "no damage", .tags = {"a", "b"}};
}

Press press_by(uint32_t client, uint64_t number, const std::string& tester = "") {
  Press press = press_of(number);
  press.client = client;
  press.tester = tester;
  return press;
}

// Both ends of a link in one process. The test plays the room's tick thread.
class SharedFeedTest : public testing::Test {
 protected:
  SharedFeedTest() {
    begin_record();
    log_.finish({});
    settle();
    room_->offer_first_checkpoint();
    start_uplink();
  }

  void start_uplink() {
    feed_.reset();
    const std::map<int, int> fds = room_->descriptors();
    const auto copy = [&](int inherited) { return Fd(dup(fds.at(inherited))); };
    feed_ = SharedFeed::open(real_.loop(), {copy(kSharedFd), copy(kSpoolFd), copy(kDoorbellFd)});
    feed_->name_session(SessionId(random_bytes(SessionId::kSize)));
    feed_->hello();
  }

  void begin_record() { log_.begin(step_, fmt::format("step {}", step_), {}, {}); }
  void begin_step() {
    ++step_;
    begin_record();
    capture_->begin_step();
    room_->on_begun(step_);
    writer_.step();
  }
  void settle() {
    hashes_[step_] = *capture_->settle();
    log_.settle(hashes_[step_]);
  }
  void step() {
    begin_step();
    log_.finish({});
    capture_->end_step();
    settle();
  }
  // Or only one page in every `period`.
  void step_that_rewrites_the_world(size_t period = 1, size_t page = 0) {
    begin_step();
    game::cards::mark_unseen();
    for (size_t at = 0; char& byte : world_.bytes()) {
      if (at++ / capture::kPageBytes % period == page) byte = static_cast<char>(writer_.below(256));
    }
    log_.finish({});
    capture_->end_step();
    settle();
    wait_for_checkpoint();
  }
  void kill_room() {
    capture_.reset();
    room_.reset();
  }

  void wait_for_checkpoint() {
    while (feed_->checkpoints().empty() || feed_->checkpoints().back() != step_) {
      feed_->want_checkpoint();
      std::this_thread::sleep_for(200us);
    }
  }

  format::Piece pack(format::Piece::Kind kind, Step step,
                     const std::optional<format::Piece>& earlier) {
    const auto find = [&](const ObjectId& id) {
      ++objects_read_;
      return [content = objects_.at(id)] { return content; };
    };
    const auto keep = [&](const format::Object& object) {
      objects_[object.id()] = object.content();
    };
    const format::Packed packed = real_.run(feed_->pack(kind, step, earlier, {find, keep}));
    std::ranges::for_each(packed.objects, keep);
    return packed.piece;
  }

  StateHash hash_restored(const format::Piece& piece) {
    const format::Manifest manifest =
        format::decode_manifest(objects_.at(ObjectId(piece.objects(0))));
    Bytes world(manifest.world_bytes, '\0');
    for (size_t index = 0; const format::Chunk& chunk : manifest.chunks) {
      std::vector<BytesView> contents;
      for (const format::ObjectRef& ref : chunk.objects())
        contents.emplace_back(objects_.at(ref.id));
      format::restore_chunk(contents, format::chunk_of(std::span(world), index++));
    }
    EXPECT_EQ(manifest.hash(), capture::hash_from_scratch(world));
    return manifest.hash();
  }

  Step step_;
  capture::ScratchWorld world_{300 * capture::kPageBytes};
  capture::TestWriter writer_{world_.bytes(), 3};
  std::optional<RoomEnd> room_{std::in_place,
                               SessionStart{.seed = 9, .world_bytes = world_.bytes().size()},
                               world_.bytes(), false};
  StepWriter log_{room_->shared().steps};
  std::optional<capture::Capture> capture_{std::in_place, world_.memory(), step_,
                                           room_->shared().capture_feed};
  std::map<Step, StateHash> hashes_;
  std::map<ObjectId, Bytes> objects_;
  size_t objects_read_ = 0;
  os::RealHost real_;
  std::unique_ptr<SharedFeed> feed_;
};

auto at_step(uint64_t number) { return Field(&StepRecord::step, Step(number)); }

TEST_F(SharedFeedTest, ANewUplinkGetsTheSameSessionAndWhatWasLeftUndone) {
  const SessionId session = feed_->start().session;
  step();
  step();
  room_->press(press_of(1));
  room_->press(press_of(2));
  EXPECT_THAT(feed_->read_steps(), ElementsAre(at_step(0), at_step(1), at_step(2)));
  EXPECT_EQ(feed_->read_presses().size(), 2U);
  feed_->confirm(Step(1));
  feed_->answer(press_of(1).mark, {});

  start_uplink();
  EXPECT_EQ(feed_->start().session, session);
  EXPECT_EQ(feed_->start().seed, 9U);
  EXPECT_THAT(feed_->read_steps(), ElementsAre(at_step(2)));
  EXPECT_THAT(feed_->read_presses(), ElementsAre(Field(&Press::number, 2)));
}

TEST_F(SharedFeedTest, EveryUplinkGetsTheFirstWorldUntilABaseIsConfirmed) {
  for (int crashes = 0; crashes < 3; ++crashes) {
    for (int count = 0; count < 40; ++count) step();
    EXPECT_EQ(hash_restored(pack(format::Piece::BASE, Step(0), std::nullopt)), hashes_.at(Step(0)));
    start_uplink();
    ASSERT_THAT(feed_->checkpoints(), ElementsAre(Step(0)));
  }
  feed_->confirm_base(Step(0));
  while (feed_->checkpoints().back() != step_) std::this_thread::sleep_for(200us);
}

TEST_F(SharedFeedTest, EveryUplinkGetsTheWorldAfterAGapUntilItsBaseIsConfirmed) {
  feed_->confirm_base(Step(0));
  step();
  log_.drop(step_);
  for (int count = 0; count < 60; ++count) step();
  while (feed_->checkpoints().back() == Step(0)) std::this_thread::sleep_for(200us);
  const Step after_gap = feed_->checkpoints().back();
  for (int crashes = 0; crashes < 3; ++crashes) {
    for (int count = 0; count < 40; ++count) step();
    EXPECT_EQ(hash_restored(pack(format::Piece::BASE, after_gap, std::nullopt)),
              hashes_.at(after_gap));
    start_uplink();
    feed_->confirm_base(Step(0));
    ASSERT_THAT(feed_->checkpoints(), ElementsAre(after_gap));
  }
  feed_->confirm_base(after_gap);
  while (feed_->checkpoints().back() != step_) std::this_thread::sleep_for(200us);
}

TEST_F(SharedFeedTest, TheStepThatCrashedIsReadWithItsActions) {
  begin_step();
  EXPECT_THAT(feed_->read_steps(), ElementsAre(at_step(0)));
  EXPECT_EQ(feed_->unfinished_step()->actions, "step 1");
  EXPECT_EQ(feed_->state().phase, Phase::kRunning);

  kill_room();
  EXPECT_EQ(feed_->state().phase, Phase::kCrashed);
  EXPECT_THAT(feed_->read_steps(), ElementsAre(StepRecord{Step(1), "step 1"}));
}

TEST_F(SharedFeedTest, AStepThatWasHashedJustBeforeACrashKeepsItsHash) {
  begin_step();
  log_.finish({});
  capture_->end_step();
  capture_->settle();
  kill_room();
  EXPECT_EQ(feed_->read_steps().at(1).hash, capture::hash_from_scratch(world_.bytes()));
}

TEST_F(SharedFeedTest, AStepThatWasBeingHashedIsTheOneThatCrashed) {
  begin_step();
  log_.finish({});
  kill_room();
  EXPECT_EQ(feed_->read_steps().at(1), (StepRecord{Step(1), "step 1"}));
}

TEST_F(SharedFeedTest, AHeavyStepCanBeReadBeforeTheNextBegins) {
  feed_->read_steps();
  begin_step();
  writer_.scatter(5000);
  log_.finish({});
  capture_->end_step();
  std::vector<StepRecord> records;
  while ((records = feed_->read_steps()).empty()) std::this_thread::sleep_for(200us);
  EXPECT_EQ(records.at(0).hash, capture::hash_from_scratch(world_.bytes()));
}

TEST_F(SharedFeedTest, ACleanEndIsNoCrash) {
  room_->end(Phase::kExited);
  EXPECT_TRUE(readable(feed_->doorbell_fd()));
  kill_room();
  EXPECT_EQ(feed_->state().phase, Phase::kExited);
}

TEST_F(SharedFeedTest, APressSentAgainIsOneMarkAndIsAnsweredAgain) {
  room_->press(press_of(1));
  room_->press(press_of(1));
  EXPECT_TRUE(readable(feed_->doorbell_fd()));
  EXPECT_THAT(feed_->read_presses(), ElementsAre(Field(&Press::tags, ElementsAre("a", "b"))));
  EXPECT_THAT(feed_->read_presses(), IsEmpty());
  EXPECT_FALSE(room_->take_answer());

  feed_->answer(press_of(1).mark, {.outcome = Answer::Outcome::kSaved, .holders = {"r1", "r2"}});
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(readable(room_->answer_fd()));
    EXPECT_THAT(room_->take_answer().value().second.holders, ElementsAre("r1", "r2"));
    EXPECT_FALSE(room_->take_answer());
    EXPECT_FALSE(readable(room_->answer_fd()));
    room_->press(press_of(1));
    EXPECT_THAT(feed_->read_presses(), IsEmpty());
  }
}

TEST_F(SharedFeedTest, TooManyPendingPressesAreRefusedUntilOneIsAnswered) {
  for (uint32_t client = 0; client < PressTable::kSlots; ++client)
    room_->press(press_by(client, client));
  EXPECT_THROW(room_->press(press_by(5000, 5000)), Error);
  feed_->answer(press_of(77).mark, {.text = std::string(10'000, 'x')});
  EXPECT_EQ(room_->take_answer().value().first.number, 77U);
  room_->press(press_by(5000, 5000));
  EXPECT_EQ(feed_->read_presses().size(), PressTable::kSlots);
}

TEST_F(SharedFeedTest, ThoseWhoFloodAreRefusedBeforeAnyoneElse) {
  uint64_t number = 0;
  const auto presses_until_refused = [&](const auto& make_press) {
    for (size_t taken = 0;; ++taken) {
      try {
        room_->press(make_press(++number));
      } catch (const Error& error) {
        EXPECT_THAT(error.what(), testing::HasSubstr("too many of your presses"));
        return taken;
      }
    }
  };
  EXPECT_EQ(presses_until_refused([](uint64_t next) { return press_by(9, next); }), 512);
  const auto by_one_who_keeps_rejoining = [](uint64_t next) { return press_by(next, next, "eve"); };
  EXPECT_EQ(presses_until_refused(by_one_who_keeps_rejoining), 256);
  for (uint32_t client = 10; client < 10 + 64; ++client) room_->press(press_by(client, ++number));
  EXPECT_NO_THROW(room_->press(press_by(9, 1))) << "a press that is sent again takes no place";
}

TEST_F(SharedFeedTest, PressesFromManyThreadsAreEachAnsweredOnce) {
  constexpr uint64_t kThreads = 4;
  constexpr uint64_t kEach = 1000;
  std::vector<std::atomic<int>> answers(kThreads * kEach);
  std::atomic<uint64_t> answered = 0;
  std::vector<std::jthread> threads;
  threads.reserve(kThreads);
  for (uint64_t first = 0; first < answers.size(); first += kEach) {
    threads.emplace_back([&, first] {
      for (uint64_t sent = 0; answered < answers.size(); std::this_thread::yield()) {
        if (sent < kEach && sent < answered / kThreads + 100)
          room_->press(press_of(first + sent++));
        if (const auto taken = room_->take_answer()) {
          EXPECT_EQ(taken->second.text, std::to_string(taken->first.number));
          ++answers.at(taken->first.number);
          ++answered;
        }
      }
    });
  }
  for (; answered < answers.size(); std::this_thread::yield()) {
    for (const Press& press : feed_->read_presses()) {
      feed_->answer(press.mark, {.text = std::to_string(press.number)});
    }
  }
  EXPECT_TRUE(std::ranges::all_of(answers, [](int count) { return count == 1; }));
}

TEST_F(SharedFeedTest, EveryCheckpointRestoresToItsStepsHash) {
  EXPECT_THAT(feed_->checkpoints(), ElementsAre(Step(0)));
  format::Piece base = pack(format::Piece::BASE, Step(0), std::nullopt);
  for (int round = 0; round < 20; ++round) {
    for (int count = 0; count < 3; ++count) step();
    wait_for_checkpoint();
    if (round % 6 == 0) base = pack(format::Piece::BASE, step_, base);
  }
  ASSERT_GT(feed_->checkpoints().size(), 5U);
  for (const Step step : feed_->checkpoints()) {
    EXPECT_EQ(hash_restored(pack(format::Piece::SHORTCUT, step, base)), hashes_.at(step))
        << step.number();
  }
  EXPECT_THROW(pack(format::Piece::SHORTCUT, Step(1000), base), Error);
}

TEST_F(SharedFeedTest, SoDoesEachOfAChainOfShortcuts) {
  step_that_rewrites_the_world();
  format::Piece piece = pack(format::Piece::BASE, step_, std::nullopt);
  for (int round = 0; round < 60; ++round) {
    if (round < 40) {
      capture_->begin_step();
      ++step_;
      writer_.scatter(100);
      capture_->end_step();
      settle();
    } else {
      step();
    }
    wait_for_checkpoint();
    const uint64_t bytes_before = piece.bytes();
    piece = pack(format::Piece::SHORTCUT, step_, piece);
    ASSERT_EQ(hash_restored(piece), hashes_.at(step_)) << round;
    ASSERT_TRUE(round >= 40 || piece.bytes() < bytes_before + 3000) << round;
  }
}

TEST_F(SharedFeedTest, AShortcutReadsNoChunkOfItsBaseThatAnEarlierOneHadOutgrown) {
  step_that_rewrites_the_world();
  const format::Piece base = pack(format::Piece::BASE, step_, std::nullopt);
  step();
  wait_for_checkpoint();
  const Step before_rewrite = step_;
  step_that_rewrites_the_world();
  pack(format::Piece::SHORTCUT, step_, base);

  step_that_rewrites_the_world();
  objects_read_ = 0;
  EXPECT_EQ(hash_restored(pack(format::Piece::SHORTCUT, step_, base)), hashes_.at(step_));
  EXPECT_EQ(objects_read_, 1U) << "only the manifest";
  EXPECT_EQ(hash_restored(pack(format::Piece::SHORTCUT, before_rewrite, base)),
            hashes_.at(before_rewrite));
}

TEST_F(SharedFeedTest, PackingHoldsOnlyAFewObjectsAtATime) {
  step_that_rewrites_the_world();
  const format::Piece base = pack(format::Piece::BASE, step_, std::nullopt);
  // By halves, so that the base is read.
  for (const size_t page : {0, 1}) step_that_rewrites_the_world(2, page);
  const size_t chunks = format::chunk_count(world_.bytes().size());
  ASSERT_GT(chunks, 1U);

  // The last chunk's key is not read until the chunks before it have left.
  std::promise<void> kept;
  const std::shared_future<void> has_kept = kept.get_future().share();
  size_t count = 0;
  const auto find = [&](const ObjectId& id) {
    return [&, id] {
      if (id.view() == *base.objects().rbegin()) {
        EXPECT_EQ(has_kept.wait_for(60s), std::future_status::ready);
      }
      return objects_.at(id);
    };
  };
  const auto keep = [&](const format::Object& /*object*/) {
    if (++count == chunks - 1) kept.set_value();
  };
  const format::Packed rest =
      real_.run(feed_->pack(format::Piece::SHORTCUT, step_, base, {find, keep}));
  EXPECT_EQ(count + rest.objects.size(), rest.piece.objects_size());
}

TEST_F(SharedFeedTest, ABaseIsTheSameAtWhicheverChunkItIsHurried) {
  for (int count = 0; count < 30; ++count) step();
  wait_for_checkpoint();
  const format::Piece calm = pack(format::Piece::BASE, step_, std::nullopt);
  ASSERT_EQ(hash_restored(calm), hashes_.at(step_));
  for (int round = 0; round < 100; ++round) {
    const std::jthread press([&] {
      std::this_thread::sleep_for(round * 20us);
      feed_->hurry_base();
    });
    ASSERT_EQ(pack(format::Piece::BASE, step_, std::nullopt).objects(0), calm.objects(0));
  }
}

TEST_F(SharedFeedTest, AnUnpacedRoomsBaseIsNeverPutOff) {
  room_->shared().unpaced = true;
  feed_->put_off_base(true);
  EXPECT_EQ(hash_restored(pack(format::Piece::BASE, Step(), std::nullopt)), hashes_.at(Step()));
}

TEST_F(SharedFeedTest, ATicketCarriesTheKeyThatTheUplinkSees) {
  EXPECT_FALSE(room_->ticket(4));
  feed_->set_intake_address("10.0.0.1:9");
  const Ticket ticket = decode_ticket(encode(room_->ticket(4).value()));
  EXPECT_EQ(ticket.session, feed_->start().session);
  EXPECT_EQ(ticket.address, "10.0.0.1:9");
  EXPECT_EQ(feed_->client_key(4), ticket.key);
  EXPECT_EQ(room_->ticket(4)->key, ticket.key);
  EXPECT_EQ(feed_->client_key(5), std::nullopt);
  EXPECT_NE(room_->ticket(5)->key, ticket.key);
}

TEST_F(SharedFeedTest, ReportsWhatStepsHaveCostLately) {
  Counters& counters = room_->shared().counters;
  counters.note_game_time(500ms);
  for (int count = 0; count < 300; ++count) counters.note_game_time(4ms);
  EXPECT_NEAR(feed_->step_cpu_us(), 4000, 100);
}

TEST_F(SharedFeedTest, ReportsTheTimeAddedToSteps) {
  Counters& counters = room_->shared().counters;
  for (int count = 0; count < 997; ++count) counters.count_step(95us);
  for (const auto added : {2000us, 2001us, 9000us}) counters.count_step(added);
  const RoomStats stats = feed_->stats();
  EXPECT_EQ(stats.steps, 1000U);
  EXPECT_EQ(stats.added_p99_us, 100U);
  EXPECT_EQ(stats.added_p999_us, 2010U);
  EXPECT_EQ(stats.added_max_us, 9000U);
  EXPECT_EQ(stats.steps_over_2ms, 2U);
}

}  // namespace
}  // namespace tickrec::shared_memory
