#include "sdk/shared_memory/rescue_log.hpp"

#include <gmock/gmock.h>

#include "base/cut_readings.hpp"
#include "base/mark_id.hpp"
#include "sdk/shared_memory/press_table.hpp"
#include "sdk/shared_memory/shared.hpp"

namespace tickrec::shared_memory {
namespace {

using testing::ElementsAre;

StepRecord begun(uint64_t step) { return {.step = Step(step), .actions = "actions"}; }

StepRecord hashed(uint64_t step) {
  StepRecord record = begun(step);
  record.hash = StateHash{step};
  record.messages.emplace();
  return record;
}

Press press_of(const std::string& note) {
  return {.mark = derive_mark_id(SessionId(), note), .note = note};
}

struct TwoFiles : testing::Test {
  TwoFiles() {
    const uint64_t early = PressTable::key(press_of("early").mark);
    const uint64_t late = PressTable::key(press_of("late").mark);
    append_rescue_start(older, {.room_name = "arena"});
    append_rescue_step(older, begun(1), false, false);
    append_rescue_step(older, hashed(1), true, true);
    append_rescue_step(older, begun(2), false, false);
    append_rescue_press(older, press_of("early"));
    append_rescue_state(older, 1, {.waiting = {early}}, {});
    append_rescue_start(newer, {.room_name = "arena"});
    append_rescue_step(newer, hashed(2), true, false);
    append_rescue_step(newer, begun(3), false, false);
    append_rescue_press(newer, press_of("late"));
    append_rescue_state(newer, 2, {{.phase = RoomState::Phase::kCrashed, .signal = 11}, {late}},
                        {});
    cut = newer;
    append_rescue_end(newer, 2);
  }

  Bytes cut;
  Bytes older;
  Bytes newer;
};

TEST_F(TwoFiles, SayThatACrashedStepIsCutShortUnlessTheyHaveItsEnd) {
  for (const Bytes& file : {cut, newer}) {
    RescueLog log;
    log.read(file);
    EXPECT_EQ(is_cut_short(log.take_steps().back().readings), file == cut);
  }
}

TEST_F(TwoFiles, SayThatAKilledStepIsCutShortWhileTheirWriterLags) {
  append_rescue_state(newer, 3, {{.phase = RoomState::Phase::kCrashed}, {}}, {});
  uint64_t number = 0;
  for (const bool lags : {true, false}) {
    append_rescue_lag(newer, ++number, lags);
    RescueLog log;
    log.read(newer);
    EXPECT_EQ(is_cut_short(log.take_steps().back().readings), lags);
  }
}

TEST_F(TwoFiles, GiveTheLatestRecordOfARunningStepThoughItIsSmaller) {
  StepRecord early = begun(3), late = begun(3);
  append_reading(early.readings, {.kind = ReadingKind::kBytes, .answer = "used, and read ahead"});
  append_reading(late.readings, {.kind = ReadingKind::kBytes, .answer = "used"});
  append_rescue_step(older, early, false, false, 1);
  append_rescue_step(newer, late, false, false, 2);
  RescueLog log;
  log.read(newer);
  log.read(older);
  EXPECT_EQ(log.take_steps().back().readings, late.readings);
}

TEST(Rescue, AnEndingRoomWaitsForAWriterThatIsStillWorking) {
  const auto rescue = std::make_unique<Rescue>();
  std::atomic<bool> is_written = false;
  std::jthread writer([&] {
    while (rescue->news.count() == 0) std::this_thread::yield();
    const auto end = capture::Clock::now() + std::chrono::milliseconds(1500);
    while (capture::Clock::now() < end) continue;
    is_written = true;
    rescue->note_written(rescue->news.count());
  });
  clockid_t clock = 0;
  pthread_getcpuclockid(writer.native_handle(), &clock);
  rescue->writers_clock = clock;
  rescue->has_writer = true;
  rescue->await_writer();
  EXPECT_TRUE(is_written);
}

TEST_F(TwoFiles, GiveTheLatestOfEverythingInEitherOrder) {
  for (int order = 0; order < 2; ++order, std::swap(older, newer)) {
    RescueLog log;
    log.read(older);
    log.read(newer);
    EXPECT_EQ(log.start().room_name, "arena");
    EXPECT_EQ(log.ending(),
              (RoomState{.phase = RoomState::Phase::kCrashed, .step = Step(3), .signal = 11}));
    EXPECT_THAT(log.waiting_presses(), ElementsAre(testing::Field(&Press::note, "late")));
    EXPECT_THAT(log.take_steps(), ElementsAre(hashed(2), begun(3)));
  }
}

TEST_F(TwoFiles, GiveAnEarlierMomentWhereverTheNewerIsCut) {
  newer = cut;
  for (size_t size = 0; size < newer.size(); ++size) {
    RescueLog log;
    log.read(older);
    log.read(newer.substr(0, size));
    ASSERT_TRUE(log.is_whole());
    ASSERT_THAT(log.waiting_presses(), ElementsAre(testing::Field(&Press::note, "early")));
    ASSERT_THAT(log.take_steps(), testing::AnyOf(ElementsAre(begun(2)), ElementsAre(hashed(2)),
                                                 ElementsAre(hashed(2), begun(3))));
  }
}

}  // namespace
}  // namespace tickrec::shared_memory
