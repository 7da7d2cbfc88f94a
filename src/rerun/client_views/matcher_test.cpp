#include "rerun/client_views/matcher.hpp"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>

#include "tickrec/game.h"

namespace tickrec::client_views {
namespace {

using testing::ElementsAre;

constexpr uint32_t kClient = 7;
constexpr uint64_t kSteps = 400;

// One client and its room, over a network whose every delay the test chooses.
struct Play {
  // How many steps the message of a step, or the input sent on seeing it, takes. Absent is lost.
  using Delay = std::function<std::optional<uint64_t>(uint64_t step)>;
  Delay down = [](uint64_t) { return 0; };
  Delay up = [](uint64_t) { return 1; };
  uint64_t restarts_at = kSteps;  // From here the client counts from the beginning again.

  std::vector<format::Frame> frames;
  std::map<uint64_t, StepRecord> log;

  static std::string message(uint64_t step) { return fmt::format("view {}", step); }

  Play& run() {
    std::multimap<uint64_t, uint64_t> arrivals;
    for (uint64_t step = 0; step < kSteps; ++step) {
      log[step].step = Step(step);
      if (const auto delay = down(step)) arrivals.emplace(step + *delay, step);
    }
    format::Frame frame{.number = 5000};
    uint32_t sequence = 0;
    for (const auto& [time, step] : arrivals) {
      frame.received.push_back({Step(step), format::digest_of(message(step))});
      if (!frames.empty() && Step(step) <= frames.back().shown) continue;
      if (step == restarts_at) {
        frame.number = 10;
        sequence = 0;
      }
      frame.shown = Step(step);
      frame.sent.push_back({++sequence, format::digest_of("fire")});
      if (const auto delay = up(step); delay && step + *delay < kSteps)
        append_action(log[step + *delay].actions, {0, kClient, sequence, "fire"});
      frames.push_back(std::exchange(frame, {.number = frame.number + 1}));
    }
    return *this;
  }

  ClientView view(uint64_t step, uint32_t steps_per_second = 30) const {
    Matcher matcher(steps_per_second);
    for (int repeat = 0; repeat < 2; ++repeat) {
      for (const format::Frame& frame : frames)
        matcher.add(format::FrameBatch{kClient, format::encode_frames({&frame, 1})});
      for (const auto& [number, record] : log) matcher.add(record);
    }
    const std::string sent = message(step);
    const std::vector<SentMessage> messages{{kClient, sent}, {kClient + 1, "another's"}};
    return matcher.views(Step(step), messages).at(0);
  }
};

Play::Delay usually(uint64_t usual, uint64_t odd_step, std::optional<uint64_t> odd) {
  return [=](uint64_t step) { return step == odd_step ? odd : usual; };
}

TEST(Matcher, CallsNoInputLostThatMayHaveBeenAppliedBeforeTheLogThatItHas) {
  for (const bool has_frame_before : {true, false}) {
    Play play;
    play.run();
    // From step 50 it draws nothing, so the frame of step 200 has all the inputs since.
    for (size_t step = 50; step < 200; ++step)
      play.frames[200].sent.push_back(play.frames[step].sent[0]);
    play.frames[49].number = play.frames[199].number;
    play.frames.erase(play.frames.begin() + (has_frame_before ? 50 : 0), play.frames.begin() + 200);
    play.log.erase(play.log.begin(), play.log.find(100));
    const ClientView view = play.view(200);
    EXPECT_EQ(view.sent.size(), 151);
    EXPECT_EQ(std::ranges::count(view.sent, Fate::kLost, &Input::fate), 0);
  }
}

TEST(Matcher, AMessageToEverybodyIsNotLostToAClientThatJoinsLater) {
  for (const uint64_t joins_at : {90, 130}) {
    Matcher matcher(30);
    for (uint64_t step = 0; step < kSteps; ++step) {
      const format::Frame frame{.number = step, .shown = Step(step < 130 ? 0 : step)};
      matcher.add(format::FrameBatch{kClient, format::encode_frames({&frame, 1})});
      StepRecord record{.step = Step(step)};
      if (step == joins_at) append_action(record.actions, {TICKREC_ACTION_JOIN, kClient, 0, ""});
      matcher.add(record);
    }
    const std::vector<SentMessage> messages{{0, "news"}};
    EXPECT_EQ(matcher.views(Step(95), messages).at(0).messages.at(0).fate,
              joins_at < 95 ? Fate::kLost : Fate::kUnknown);
  }
}

TEST(Matcher, FollowsInputsAndMessagesOnAGoodNetwork) {
  const ClientView view = Play().run().view(100);
  EXPECT_EQ(view.frames, 1);
  EXPECT_THAT(view.sent, ElementsAre(Input{101, Step(100), Step(101), Fate::kArrived}));
  EXPECT_THAT(view.applied, ElementsAre(Input{100, Step(99), Step(100), Fate::kArrived}));
  EXPECT_THAT(view.messages, ElementsAre(Message{8, Step(100), Fate::kArrived}));
}

TEST(Matcher, AnInputThatIsSentAgainIsOneInput) {
  Play play = Play{.up = usually(3, 0, 3)}.run();
  for (size_t later = 1; later <= 5; ++later) {
    for (size_t frame = later; frame < play.frames.size(); ++frame)
      play.frames[frame].sent.push_back(play.frames[frame - later].sent.front());
  }
  const ClientView view = play.view(100);
  ASSERT_EQ(view.sent.size(), 6);
  for (const Input& sent : view.sent)
    EXPECT_EQ(sent, (Input{sent.sequence, Step(sent.sequence - 1), Step(sent.sequence + 2),
                           Fate::kArrived}));
  EXPECT_THAT(view.applied, ElementsAre(Input{98, Step(97), Step(100), Fate::kArrived}));
}

TEST(Matcher, AnInputThatIsAlsoAppliedAgainIsOneInput) {
  Play play = Play{.up = usually(4, 101, std::nullopt)}.run();
  append_action(play.log[105].actions, {0, kClient, 101, "fire"});
  for (const size_t again : {101, 102}) play.frames[again].sent.push_back(play.frames[100].sent[0]);
  EXPECT_THAT(play.view(100).sent, ElementsAre(Input{101, Step(100), Step(104), Fate::kArrived}));
}

TEST(Matcher, InputsOfAScreenThatStandsStillAreNotLostForComingPastTheLog) {
  Play play = Play().run();
  for (size_t frame = 100; frame < 350; ++frame) play.frames[frame].shown = Step(100);
  play.log.erase(play.log.find(300), play.log.end());
  EXPECT_EQ(play.view(100).sent.back().fate, Fate::kUnknown);
}

TEST(Matcher, AMessageThatCameLongBeforeItsStepWasShownIsNotLost) {
  Play play = Play().run();
  play.frames.erase(play.frames.begin(), play.frames.begin() + 150);
  for (format::Frame& frame : play.frames) frame.shown = frame.shown - 100;
  EXPECT_EQ(play.view(100).messages.at(0).fate, Fate::kUnknown);
}

TEST(Matcher, InputsWhoseSequenceNumbersWrapRoundAreNotOne) {
  for (const uint32_t numbers : {1, 64}) {
    Play play = Play().run();
    for (uint64_t step = 0; step + 1 < kSteps; ++step) {
      const uint32_t sequence = step % numbers;
      play.frames[step].sent.at(0).sequence = sequence;
      append_action(play.log[step + 1].actions = {}, {0, kClient, sequence, "fire"});
    }
    EXPECT_EQ(play.view(300).applied.at(0).fate, Fate::kArrived);
  }
}

TEST(Matcher, AnInputThatWasPassedIsLateAndALongUsualDelayIsNot) {
  const Play play = Play{.up = usually(20, 100, 22)}.run();
  EXPECT_THAT(play.view(100).sent, ElementsAre(Input{101, Step(100), Step(122), Fate::kLate}));
  EXPECT_EQ(play.view(101).sent.at(0).fate, Fate::kArrived);
}

TEST(Matcher, AnInputIsLostOnlyIfTheLogWouldShowIt) {
  Play play = Play{.up = usually(1, 100, std::nullopt)}.run();
  EXPECT_EQ(play.view(100).sent.at(0).fate, Fate::kLost);
  play.log.erase(130);
  EXPECT_EQ(play.view(100).sent.at(0).fate, Fate::kUnknown);
}

TEST(Matcher, AFasterRoomWaitsAsManySeconds) {
  const Play lossy = Play{.up = usually(1, 100, std::nullopt)}.run();
  EXPECT_EQ(lossy.view(100, 60).sent.at(0).fate, Fate::kLost);
  EXPECT_EQ(lossy.view(100, 128).sent.at(0).fate, Fate::kUnknown);
  const Play slowing = Play{.up = [](uint64_t step) { return step < 300 ? 1 : 9; }}.run();
  EXPECT_EQ(slowing.view(300, 60).sent.at(0).fate, Fate::kLate);
  EXPECT_EQ(slowing.view(300, 128).sent.at(0).fate, Fate::kArrived);
}

TEST(Matcher, AMessageThatWasPassedIsLateAndItsStepWasNeverShown) {
  const ClientView view = Play{.down = usually(0, 100, 3)}.run().view(100);
  EXPECT_EQ(view.frames, 0);
  EXPECT_EQ(view.jumped, (StepRange{Step(99), Step(101)}));
  EXPECT_THAT(view.messages, ElementsAre(Message{8, Step(103), Fate::kLate}));
}

TEST(Matcher, AMessageIsNotLateForComingInAFrameThatTakesInTwoSteps) {
  Play play = Play().run();
  play.frames[100].shown = Step(99);
  play.frames[101].received.push_back(std::exchange(play.frames[100].received, {}).at(0));
  EXPECT_THAT(play.view(100).messages, ElementsAre(Message{8, Step(101), Fate::kArrived}));
}

TEST(Matcher, MissingFramesAreNotTakenForALostMessageOrAJump) {
  EXPECT_EQ(Play{.down = usually(0, 100, std::nullopt)}.run().view(100).messages.at(0).fate,
            Fate::kLost);
  Play play = Play().run();
  play.frames.erase(play.frames.begin() + 100);
  EXPECT_EQ(play.view(100).messages.at(0).fate, Fate::kUnknown);
  EXPECT_EQ(play.view(100).jumped, std::nullopt);
}

TEST(Matcher, NoticesAMessageThatTheGameNeverSent) {
  Play play = Play().run();
  play.frames[100].received[0].digest = format::digest_of("tampered");
  EXPECT_EQ(play.view(100).foreign_messages, 1);
  EXPECT_EQ(play.view(101).foreign_messages, 0);
}

TEST(Matcher, TellsApartSequenceNumbersThatARestartUsedTwice) {
  const Play play = Play{.restarts_at = 200}.run();
  EXPECT_THAT(play.view(10).sent, ElementsAre(Input{11, Step(10), Step(11), Fate::kArrived}));
  EXPECT_THAT(play.view(210).sent, ElementsAre(Input{11, Step(210), Step(211), Fate::kArrived}));
}

TEST(Matcher, AnInputLostAfterARestartIsNotTakenForItsNamesake) {
  const Play play = Play{.up = usually(1, 210, std::nullopt), .restarts_at = 200}.run();
  EXPECT_THAT(play.view(210).sent, ElementsAre(Input{11, Step(210), std::nullopt, Fate::kLost}));
}

// A search through all of them for each would take hours.
TEST(Matcher, FollowsAStepFullOfOneInput) {
  constexpr size_t kRepeats = 260'000;
  Play play = Play{}.run();
  for (size_t i = 1; i < kRepeats; ++i)
    append_action(play.log[101].actions, {0, kClient, 101, "fire"});
  const ClientView view = play.view(101);
  EXPECT_EQ(std::ranges::count(view.applied, Input{101, Step(100), Step(101), Fate::kArrived}),
            kRepeats);
}

TEST(Matcher, IsExactUnderRandomDelayAndLoss) {
  std::mt19937_64 random(1);
  std::vector<std::optional<uint64_t>> down(kSteps);
  std::vector<std::optional<uint64_t>> up(kSteps);
  for (uint64_t step = 0; step < kSteps; ++step) {
    if (random() % 5 != 0) down[step] = random() % 6;
    if (random() % 5 != 0) up[step] = 1 + random() % 9;
  }
  const Play play = Play{.down = [&](uint64_t step) { return down[step]; },
                         .up = [&](uint64_t step) { return up[step]; }}
                        .run();
  for (uint64_t step = 20; step < 280; ++step) {
    const ClientView view = play.view(step);
    const bool shown = std::ranges::count(play.frames, Step(step), &format::Frame::shown) > 0;
    ASSERT_EQ(view.frames, shown ? 1 : 0) << step;
    EXPECT_EQ(view.messages.at(0).fate == Fate::kLost, !down[step]) << step;
    if (!shown) continue;
    EXPECT_EQ(view.sent.at(0).applied_at,
              up[step] ? std::optional(Step(step + *up[step])) : std::nullopt);
    EXPECT_EQ(view.sent.at(0).fate == Fate::kLost, !up[step]) << step;
  }
}

}  // namespace
}  // namespace tickrec::client_views
